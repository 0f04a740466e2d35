package org.mixvote.client.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.election.participant.TrusteeId.ofMixer;
import static org.mixvote.election.participant.TrusteeId.ofReplica;

import java.math.BigInteger;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.dkg.VerifiableShare;
import org.mixvote.election.entry.DealMessage;
import org.mixvote.election.entry.VerifiableShareMessage;
import org.mixvote.election.manifest.ManifestBuilder;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ceremony.Ceremony;
import org.mixvote.election.testing.TestElection;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;

/** Ceremonies of version 3 that the last mixer does not confirm. Three deals are the floor. */
final class VerifiableShareSamples {
  private static final TrusteeId CHEATER = ofMixer(2);
  private static final TrusteeId ABSENT_MIXER = ofMixer(3);
  private static final int ROUND_COUNT = 128;

  static final Sample RETURNING_MIXER =
      Sample.ofStart(
              "verifiable-shares", VerifiableShareSamples::runReturningMixer, "mixer 2: dkg.share")
          .withSettings(VerifiableShareSamples::applyVersion3);
  static final Sample DROPPED_DEAL =
      Sample.ofStart("unproven-deal", VerifiableShareSamples::dropUnprovenDeal)
          .withSettings(VerifiableShareSamples::applyVersion3);

  static final Sample ZERO_SECRETS =
      Sample.ofStart(
              "verifiable-share-with-zero-secrets",
              run -> {
                confirmWithCheatingDeal(run);
                postAllShares(run, createShareWithZeroSecrets(run));
                run.decryptingTrustees.remove(CHEATER);
              })
          .withSettings(VerifiableShareSamples::applyVersion3);

  private VerifiableShareSamples() {}

  static List<Sample> listInvalidSamples() {
    return List.of(
        createInvalidSample(
            "verifiable-share-with-false-proof",
            run -> {
              VerifiableShare share = createShare(run, ofMixer(0)).share();
              run.insertMessage(
                  ofMixer(0),
                  new VerifiableShareMessage(
                      new VerifiableShare(
                          share.memberIndex(),
                          share.sharePoint(),
                          share.challenge(),
                          share.rounds().reversed())));
            },
            "dkg.share_encryption"),
        createInvalidSample(
            "verifiable-share-of-another-polynomial",
            run -> run.insertMessage(CHEATER, createShare(run, CHEATER)),
            "entry.invalid_content"),
        createInvalidSample(
            "copied-verifiable-share",
            run -> run.insertMessage(ofMixer(1), createShare(run, ofMixer(0))),
            "dkg.share_encryption"),
        createInvalidSample(
            "verifiable-share-for-another-recipient",
            run -> insertRedirectedShare(run, 1),
            "dkg.share_encryption"),
        createInvalidSample(
            "verifiable-share-for-unknown-recipient",
            run -> insertRedirectedShare(run, 4),
            "dkg.share_recipient"),
        createInvalidSample(
            "verifiable-share-of-removed-dealer",
            run -> {
              run.driver.postMessage(
                  ABSENT_MIXER,
                  run.election.createComplaint(
                      ABSENT_MIXER,
                      CHEATER.index(),
                      getCeremony(run).getDeals().get(CHEATER.index())));
              run.insertMessage(CHEATER, createCorrectedShare(run));
            },
            "entry.obsolete"),
        createInvalidSample(
            "verifiable-share-after-confirmation",
            run -> {
              postAllShares(run, createCorrectedShare(run));
              run.insertMessage(ofMixer(0), run.election.createVerifiableShare(ofMixer(0), 1));
            },
            "entry.obsolete"),
        createInvalidSample(
            "key-below-floor-of-proven-deals",
            run -> {
              postAllShares(run, createCorrectedShare(run));
              run.omitLastEntry();
              run.driver.openPolls();
              run.driver.castBallot(0, 1, 1);
            },
            "entry.polls_not_open"),
        createInvalidSample(
            "verifiable-share-without-deal",
            run -> run.insertMessage(ABSENT_MIXER, createShare(run, ABSENT_MIXER)),
            "entry.premature"),
        createInvalidSample(
            "verifiable-share-of-replica",
            run -> run.insertMessage(ofReplica(0), createShare(run, ofReplica(0))),
            "entry.unauthorized"),
        createInvalidSample(
            "repeated-verifiable-share",
            run -> {
              run.driver.postMessage(ofMixer(0), createShare(run, ofMixer(0)));
              run.insertMessage(ofMixer(0), createShare(run, ofMixer(0)));
            },
            "entry.duplicate"),
        createInvalidSample(
                "verifiable-share-in-version-2",
                run -> run.insertMessage(ofMixer(0), createShare(run, ofMixer(0))),
                "entry.unauthorized")
            .withSettings(builder -> builder));
  }

  private static ManifestBuilder applyVersion3(ManifestBuilder builder) {
    return builder.setRuleSettings(TestElection.VERSION_3_RULE_SETTINGS);
  }

  /** The key waits for the cheater's proof, and the tally then needs the absent mixer's share. */
  static void runReturningMixer(SampleElection run) {
    DealMessage cheatingDeal = confirmWithCheatingDeal(run);
    run.driver.postMessage(ofMixer(0), createShare(run, ofMixer(0)));
    run.driver.postMessage(ofMixer(1), createShare(run, ofMixer(1)));
    expireStep(run);
    assertThat(getCeremony(run).getKey()).isEmpty();
    assertThat(getCeremony(run).getAwaitedMembers()).containsExactly(CHEATER);
    run.driver.postMessage(CHEATER, createCorrectedShare(run));
    assertThat(getCeremony(run).getKey()).isPresent();
    run.driver.openPolls();
    run.driver.postMessage(
        ABSENT_MIXER,
        run.election.createComplaint(ABSENT_MIXER, CHEATER.index(), cheatingDeal.deal()));
    run.decryptingTrustees.remove(CHEATER);
  }

  /** The last mixer deals and leaves, so its own deal stays unproven. */
  private static void dropUnprovenDeal(SampleElection run) {
    List<TrusteeId> mixers = run.election.getManifest().getCommittee(Role.MIXER).getMembers();
    List<TrusteeId> confirmers = mixers.subList(0, ABSENT_MIXER.index());
    mixers.forEach(mixer -> run.driver.postMessage(mixer, run.election.createDeal(mixer)));
    confirmers.forEach(
        mixer -> run.driver.postMessage(mixer, getCeremony(run).createConfirmation()));
    assertThat(getCeremony(run).listDueRecipients(0)).isEmpty();
    expireStep(run);
    assertThat(getCeremony(run).listDueRecipients(0)).containsExactly(ABSENT_MIXER.index());
    confirmers.forEach(mixer -> run.driver.postMessage(mixer, createShare(run, mixer)));
    assertThat(getCeremony(run).getDeals()).containsOnlyKeys(0, 1, 2);
    run.decryptingTrustees.remove(ofMixer(0));
  }

  private static Sample createInvalidSample(
      String name, Consumer<SampleElection> insertion, String finding) {
    return Sample.of(
            name,
            run -> {
              confirmWithCheatingDeal(run);
              insertion.accept(run);
              run.driver.closePolls();
            },
            finding)
        .withSettings(VerifiableShareSamples::applyVersion3);
  }

  private static DealMessage confirmWithCheatingDeal(SampleElection run) {
    DealMessage cheatingDeal = run.election.createCheatingDeal(CHEATER, ABSENT_MIXER.index());
    run.driver.postMessage(ofMixer(0), run.election.createDeal(ofMixer(0)));
    run.driver.postMessage(ofMixer(1), run.election.createDeal(ofMixer(1)));
    run.driver.postMessage(CHEATER, cheatingDeal);
    expireStep(run);
    for (TrusteeId mixer : List.of(ofMixer(0), ofMixer(1), CHEATER)) {
      run.driver.postMessage(mixer, getCeremony(run).createConfirmation());
    }
    return cheatingDeal;
  }

  private static VerifiableShareMessage createShare(SampleElection run, TrusteeId dealer) {
    return run.election.createVerifiableShare(dealer, ABSENT_MIXER.index());
  }

  private static VerifiableShareMessage createCorrectedShare(SampleElection run) {
    return run.election.createCorrectedShare(CHEATER, ABSENT_MIXER.index());
  }

  private static void postAllShares(SampleElection run, VerifiableShareMessage cheaterShare) {
    run.driver.postMessage(ofMixer(0), createShare(run, ofMixer(0)));
    run.driver.postMessage(ofMixer(1), createShare(run, ofMixer(1)));
    run.driver.postMessage(CHEATER, cheaterShare);
  }

  /** The cheater's polynomial is constant, so the share point matches the deal at every index. */
  private static void insertRedirectedShare(SampleElection run, int memberIndex) {
    VerifiableShare share = createCorrectedShare(run).share();
    run.insertMessage(
        CHEATER,
        new VerifiableShareMessage(
            new VerifiableShare(
                memberIndex, share.sharePoint(), share.challenge(), share.rounds())));
  }

  /** Proves the share 1 by the specification's formulas. Every nonce and ephemeral secret is 0. */
  private static VerifiableShareMessage createShareWithZeroSecrets(SampleElection run) {
    byte[] identity = Point.IDENTITY.toBytes();
    Scalar mask =
        Scalar.reduce(
            startTranscript(run, "verifiable-share-mask")
                .writeBytes(identity)
                .writeBytes(identity)
                .toHash()
                .toBytes());
    ByteWriter transcript = startTranscript(run, "verifiable-share");
    for (int index = 0; index < ROUND_COUNT; index++) {
      transcript.writeBytes(identity).writeBytes(identity).writeBytes(mask.toBytes());
      transcript.writeBytes(identity).writeBytes(mask.add(Scalar.ONE).toBytes());
    }
    Hash challenge = transcript.toHash();
    List<VerifiableShare.Round> rounds =
        IntStream.range(0, ROUND_COUNT)
            .map(index -> new BigInteger(1, challenge.toBytes()).testBit(255 - index) ? 1 : 0)
            .mapToObj(
                bit ->
                    new VerifiableShare.Round(
                        new VerifiableShare.Opening(Scalar.of(bit), Scalar.ZERO),
                        new VerifiableShare.Ciphertext(
                            Point.IDENTITY, mask.add(Scalar.of(1 - bit)))))
            .toList();
    return new VerifiableShareMessage(
        new VerifiableShare(ABSENT_MIXER.index(), Point.GENERATOR, challenge, rounds));
  }

  private static ByteWriter startTranscript(SampleElection run, String purpose) {
    return ByteWriter.withLabel("mixvote/v1/dkg/" + purpose)
        .writeHash(run.getElectionId())
        .writeString("mixer")
        .writeUint16(CHEATER.index())
        .writeUint16(ABSENT_MIXER.index())
        .writeBytes(Point.GENERATOR.toBytes());
  }

  private static void expireStep(SampleElection run) {
    run.driver.advanceUptime(run.election.getManifest().getTimeouts().ceremonyTimeoutMs());
  }

  private static Ceremony getCeremony(SampleElection run) {
    return run.driver.getSnapshot().mixerCeremony();
  }
}
