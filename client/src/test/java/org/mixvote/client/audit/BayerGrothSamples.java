package org.mixvote.client.audit;

import static org.mixvote.election.participant.TrusteeId.ofMixer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.election.testing.TestElection;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.election.verification.ProvingTrustees;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.MemoryBlob;
import org.mixvote.tlog.blob.StoredBlob;

/** Elections of manifest version 4 with Bayer-Groth proofs, honest and false. */
final class BayerGrothSamples {
  private static final String ACCEPTED = "verdict.disagreement: the board accepted the shuffle";

  /**
   * The offset of the last byte of a field that only the named check covers, or covers first. For 8
   * ballots, m is 4, n is 2, and r is 1.
   */
  private static final Map<String, Integer> OFFSETS_BY_CHECK =
      Map.of(
          "zero.left", 852,
          "zero.right", 884,
          "zero.product", 916,
          "product.opening", 1111,
          "product.chain", 1143,
          "base.opening", 1698,
          "base.mask", 1762,
          "list.sum", 1794,
          "proof.encoding", 1823);

  private BayerGrothSamples() {}

  static List<Sample> listValidSamples() {
    return selectBayerGroth(
        List.of(
            Sample.ofStart("honest", _ -> {}),
            Sample.ofStart(
                "queue-order",
                run -> {
                  startLateQueue(run);
                  finishLateQueue(run);
                }),
            Sample.ofStart(
                "rejected-shuffle",
                run -> decideShuffle(run, 1, alterProof(run, 1794), false),
                "mixer 1: list.sum"),
            Sample.ofStart(
                "voided-steps", BayerGrothSamples::voidAndRepeatSteps, "mixer 0: list.sum")));
  }

  static List<Sample> listInvalidSamples() {
    List<Sample> samples = new ArrayList<>();
    OFFSETS_BY_CHECK.forEach(
        (check, offset) ->
            samples.add(
                Sample.of(
                    "false-" + check.replace('.', '-'),
                    run -> decideShuffle(run, 1, alterProof(run, offset), true),
                    ACCEPTED + " of mixer 1",
                    check)));
    samples.add(
        Sample.of(
            "valid-shuffle-rejected",
            run -> decideShuffle(run, 1, UnaryOperator.identity(), false),
            "verdict.disagreement: the board rejected the shuffle of mixer 1"));
    samples.add(
        Sample.of(
            "dropped-ballot",
            run -> {
              startStep(run, 3);
              run.trustees.decideShuffle(
                  run.trustees.createShuffle(ProvingTrustees::dropFirstBallot), true);
            },
            ACCEPTED + " of mixer 3",
            "list.sum"));
    samples.add(
        Sample.ofStart(
            "late-mixer-shuffles-in-manifest-order",
            run -> {
              startLateQueue(run);
              run.insertMessage(ofMixer(0), createShuffle(run));
              finishLateQueue(run);
            },
            "entry.premature",
            "mixer 0 holds no lease"));
    return selectBayerGroth(samples);
  }

  private static List<Sample> selectBayerGroth(List<Sample> samples) {
    TestElection election =
        SampleElection.createElection(
            builder -> builder.setRuleSettings(TestElection.VERSION_4_RULE_SETTINGS));
    return samples.stream()
        .map(
            sample ->
                new Sample(
                    "bayer-groth-" + sample.name(),
                    election,
                    sample.script(),
                    sample.expectedFindings()))
        .toList();
  }

  /**
   * Mixer 1's Ready is the last within the queue window, so it precedes mixer 3's earlier one.
   * Mixer 0's is 1 ms later, and joins the back. Mixer 3 then holds the lease.
   */
  private static void startLateQueue(SampleElection run) {
    run.finishCasting();
    List.of(2, 3).forEach(index -> run.trustees.acquireLease(ofMixer(index)));
    run.driver.advanceUptime(Timeouts.DEFAULT.censorshipTimeoutMs());
    run.trustees.acquireLease(ofMixer(1));
    run.driver.advanceUptime(1);
    run.trustees.acquireLease(ofMixer(0));
    List.of(2, 1).forEach(index -> postValidShuffle(run, index));
  }

  private static void finishLateQueue(SampleElection run) {
    List.of(3, 0).forEach(index -> postValidShuffle(run, index));
  }

  private static void postValidShuffle(SampleElection run, int mixerIndex) {
    run.driver.postMessage(ofMixer(mixerIndex), createShuffle(run));
    run.driver.decideReview(run.driver.getCascade().getPendingShuffle().orElseThrow(), true);
  }

  private static void startStep(SampleElection run, int mixerIndex) {
    run.finishCasting();
    run.trustees.runHonestSteps(0, mixerIndex);
    run.trustees.acquireLease(ofMixer(mixerIndex));
  }

  private static void decideShuffle(
      SampleElection run,
      int mixerIndex,
      UnaryOperator<ShuffleMessage> alteration,
      boolean isAccepted) {
    startStep(run, mixerIndex);
    run.trustees.decideShuffle(alteration.apply(createShuffle(run)), isAccepted);
  }

  /**
   * Mixer 1 shuffles the output of a false proof. Mixer 2's step is voided with it, and both repeat
   * theirs on other inputs.
   */
  private static void voidAndRepeatSteps(SampleElection run) {
    run.finishCasting();
    List.of(0, 1, 2).forEach(index -> run.trustees.acquireLease(ofMixer(index)));
    run.driver.postMessage(ofMixer(0), alterProof(run, 1794).apply(createShuffle(run)));
    run.driver.postMessage(ofMixer(1), createShuffle(run));
    run.driver.postMessage(ofMixer(2), createShuffle(run));
    run.driver.decideReview(run.driver.getCascade().getShuffles().getFirst(), false);
    for (int count = 0; count < 2; count++) {
      run.trustees.decideShuffle(createShuffle(run), true);
    }
  }

  private static ShuffleMessage createShuffle(SampleElection run) {
    return run.trustees.createShuffle(UnaryOperator.identity());
  }

  private static UnaryOperator<ShuffleMessage> alterProof(SampleElection run, int offset) {
    return valid ->
        new ShuffleMessage(
            valid.attempt(),
            valid.inputHash(),
            valid.output(),
            flipBit(run, valid.reply(), offset),
            valid.proof());
  }

  private static StoredBlob flipBit(SampleElection run, StoredBlob original, int offset) {
    try {
      byte[] records = run.trustees.openBlob(original.reference()).readChunk(0).clone();
      Blob blob =
          MemoryBlob.of(
              original.reference().recordSize(), FalseProofSamples.flipBit(records, offset));
      return run.trustees.storeRecords(BlobRecords.open(_ -> blob, blob.getReference()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
