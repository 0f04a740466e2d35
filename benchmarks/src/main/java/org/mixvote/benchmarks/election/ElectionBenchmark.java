package org.mixvote.benchmarks.election;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.ballot.BallotBatchBuilder;
import org.mixvote.crypto.ballot.BallotContext;
import org.mixvote.crypto.bayergroth.CascadeParameters;
import org.mixvote.crypto.decryption.AggregateDecryption;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.shuffle.ProvenCommitment;
import org.mixvote.crypto.shuffle.ShuffleFactors;
import org.mixvote.election.entry.AggregateShareMessage;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.CommitmentMessage;
import org.mixvote.election.entry.DecryptionShareMessage;
import org.mixvote.election.entry.PlaintextsMessage;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ResultMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.manifest.Committee;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.manifest.ShuffleScheme;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.result.QuestionTally;
import org.mixvote.election.result.Tally;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.ceremony.Ceremony;
import org.mixvote.election.state.count.PlaintextClaim;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.election.verification.BayerGrothVerifier;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Point;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.trustee.pipeline.CascadePipeline;
import org.mixvote.trustee.pipeline.DecryptionChecker;
import org.mixvote.trustee.prover.SeededProver;
import org.mixvote.trustee.prover.ShuffleDraft;
import org.mixvote.trustee.prover.ShuffleSecrets;
import org.mixvote.trustee.prover.TrusteeProver;

/**
 * Runs the cryptography of a whole election in one process: every proof is created once and
 * verified once, by the code that trustees run, and the tally must equal the votes. It leaves an
 * archive for {@code mixvote audit}.
 */
public final class ElectionBenchmark {
  private static final int REPLICA_COUNT = 7;
  private static final int BALLOT_BATCH_SIZE = 8192;

  /** Independent work of several trustees runs at once, with this many cores for each. */
  private static final int CORES_PER_TRUSTEE = 8;

  private final PhaseTimer timer = new PhaseTimer();
  private final TestElection election;
  private final Manifest manifest;
  private final ElectionDriver driver;
  private final ArchiveBoard board;
  private final CascadePipeline verifier;

  private record PreparedMixer(
      TrusteeId id, TrusteeProver prover, ShuffleFactors factors, StoredBlob keepList) {}

  private ElectionBenchmark(
      int ballotCount, int mixerCount, Path archiveDirectory, RuleSettings rules) {
    election =
        timer.callPhase(
            "credentials",
            1,
            () ->
                new TestElection(
                    REPLICA_COUNT,
                    mixerCount,
                    ballotCount,
                    builder -> builder.setRuleSettings(rules)));
    manifest = election.getManifest();
    driver = new ElectionDriver(election);
    board = new ArchiveBoard(election, archiveDirectory);
    verifier = new CascadePipeline(manifest, TrusteeId.ofReplica(0), board, Optional.empty());
  }

  public static void main(String[] arguments) throws IOException {
    boolean hasCommitments =
        arguments.length == 4 && arguments[3].equals(ShuffleScheme.TereliusWikstrom.NAME);
    if (arguments.length != 3 && !hasCommitments) {
      System.err.println(
          "usage: ElectionBenchmark BALLOT_COUNT MIXER_COUNT NEW_ARCHIVE_DIRECTORY [terelius-wikstrom]");
      System.exit(2);
    }
    Parallelism.warmUpVectorKernels();
    new ElectionBenchmark(
            Integer.parseInt(arguments[0]),
            Integer.parseInt(arguments[1]),
            Files.createDirectory(Path.of(arguments[2])),
            hasCommitments
                ? TestElection.VERSION_4_COMMITMENT_RULE_SETTINGS
                : TestElection.VERSION_4_RULE_SETTINGS)
        .runElection();
  }

  private void runElection() {
    driver.openPolls();
    if (manifest.getShuffleScheme().hasCommitments()) {
      splitIntoGroups(manifest.getTrustees()).forEach(this::runCommitments);
    }
    Tally expectedTally = timer.callPhase("ballots", 1, this::castBallots);
    driver.closePolls();
    runCascade(manifest.getCommittee(Role.MIXER).getMembers());
    Tally tally = runDecryption();
    if (!tally.equals(expectedTally)) {
      throw new IllegalStateException("the tally is " + tally + ", expected " + expectedTally);
    }
    for (int index = 0; index < manifest.getLogIdentity().getQuorumSize(); index++) {
      driver.postMessage(TrusteeId.ofReplica(index), new ResultMessage(getListHash(), tally));
    }
    board.writeLog(driver.getLog());
    timer.printTable(manifest.getRollSize());
    System.out.println("The tally equals the votes. Election id: " + manifest.getElectionId());
  }

  private void runCascade(List<TrusteeId> mixers) {
    if (verifier.getProofVerifier() instanceof BayerGrothVerifier proofVerifier) {
      CascadeParameters parameters = proofVerifier.createParameters(driver.getSnapshot());
      for (TrusteeId mixer : mixers) {
        driver.postReady(mixer);
        runStep(
            mixer,
            createProver(mixer),
            new ShuffleSecrets.BayerGroth(parameters, getListHash(), Hash.generateNonce()));
      }
    } else {
      for (List<TrusteeId> group : splitIntoGroups(mixers)) {
        mapConcurrently("prepare_shuffle", group, this::prepareMixer)
            .forEach(this::runPreparedStep);
      }
    }
  }

  private void runCommitments(List<TrusteeId> group) {
    postMessages(
        group,
        mapConcurrently(
            "prove_commitment",
            group,
            trustee -> {
              ProvenCommitment proven = createProver(trustee).proveCommitment();
              return new CommitmentMessage(
                  board.storeRecords(proven.commitment()),
                  board.storeRecords(proven.proofRecords()),
                  proven.proof());
            }));
    mapConcurrently(
            "verify_commitment",
            group,
            trustee -> verifier.checkCommitment(driver.getSnapshot(), trustee))
        .forEach(ElectionBenchmark::requireValid);
    group.forEach(
        trustee ->
            driver.decideReview(driver.getSnapshot().findCommitment(trustee).orElseThrow(), true));
  }

  private Tally castBallots() {
    BallotContext context = driver.getSnapshot().getBallotContext().orElseThrow();
    List<Point> plaintexts =
        IntStream.range(0, 3)
            .mapToObj(answer -> manifest.getAnswerCodec().encode(List.of(answer)))
            .toList();
    int[] answers =
        new SplittableRandom().ints(manifest.getRollSize(), 0, plaintexts.size()).toArray();
    IntFunction<BallotBatchBuilder.Request> requests =
        index ->
            new BallotBatchBuilder.Request(
                index,
                election.getCredential(index),
                plaintexts.get(answers[index]),
                Optional.empty());
    driver.appendEntries(
        IndexRange.split(answers.length, BALLOT_BATCH_SIZE).parallelStream()
            .flatMap(
                batch ->
                    BallotBatchBuilder.buildAll(
                        context,
                        IntStream.range(batch.from(), batch.to()).mapToObj(requests).toList())
                        .stream())
            .map(ballot -> new BallotEntry(ballot).toEntry())
            .toList());
    long[] counts = new long[plaintexts.size()];
    Arrays.stream(answers).forEach(answer -> counts[answer]++);
    return new Tally(
        answers.length, 0, List.of(new QuestionTally(List.of(counts[1], counts[2]), counts[0])));
  }

  /** Derives the commitment again, which a running mixer still has in memory. */
  private PreparedMixer prepareMixer(TrusteeId mixer) {
    TrusteeProver prover = createProver(mixer);
    StoredBlob keepList = board.storeRecords(prover.createKeepList(manifest.getRollSize()));
    return new PreparedMixer(
        mixer,
        prover,
        prover.precomputeFactors(driver.getSnapshot().getElectionKey().orElseThrow(), 0),
        keepList);
  }

  private void runPreparedStep(PreparedMixer mixer) {
    driver.postMessage(mixer.id(), new ReadyMessage(1, mixer.keepList()));
    timer.runPhase(
        "prepare_verifier", 1, () -> verifier.prepareShuffle(driver.getSnapshot(), mixer.id()));
    runStep(mixer.id(), mixer.prover(), new ShuffleSecrets.TereliusWikstrom(mixer.factors()));
  }

  private void runStep(TrusteeId mixer, TrusteeProver prover, ShuffleSecrets secrets) {
    ListHandle input = verifier.getList(driver.getSnapshot(), getListHash());
    driver.postMessage(
        mixer,
        timer.callPhase(
            "shuffle",
            1,
            () -> {
              ShuffleDraft draft = prover.shuffleList(secrets, input);
              StoredBlob output = board.storeRecords(draft.output());
              ShuffleDraft.Proof proof = draft.prover().apply(output.reference().id());
              return new ShuffleMessage(
                  1, getListHash(), output, board.storeRecords(proof.reply()), proof.inline());
            }));
    requireValid(
        timer.callPhase(
            "verify_shuffle", 1, () -> verifier.checkShuffle(driver.getSnapshot(), mixer)));
    driver.decideReview(driver.getCascade().getPendingShuffle().orElseThrow(), true);
  }

  /** A replica combines one shard; with whole shares on the board, it would combine all of them. */
  private Tally runDecryption() {
    List<TrusteeId> trustees =
        Stream.of(Role.MIXER, Role.REPLICA)
            .flatMap(role -> drawThreshold(manifest.getCommittee(role)))
            .toList();
    ListHandle sealedList = verifier.verifySealedList(driver.getSnapshot());
    for (List<TrusteeId> group : splitIntoGroups(trustees)) {
      postMessages(
          group,
          mapConcurrently("decryption_share", group, trustee -> createShare(trustee, sealedList)));
    }
    DecryptionChecker checker = verifier.getDecryptionChecker(driver.getSnapshot());
    for (int shardIndex = 0; shardIndex < driver.getSnapshot().getShards().size(); shardIndex++) {
      decryptShard(checker, shardIndex, trustees);
    }
    return timer.callPhase(
        "verify_plaintexts", 1, () -> checker.computeTally(driver.getSnapshot()).orElseThrow());
  }

  private DecryptionShareMessage createShare(TrusteeId trustee, ListHandle sealedList) {
    TrusteeProver prover = createProver(trustee);
    return new DecryptionShareMessage(
        getListHash(),
        driver.getSnapshot().getShards().stream()
            .map(
                shard ->
                    prover
                        .createDecryptionShare(getCeremony(trustee), sealedList, shard)
                        .orElseThrow())
            .map(board::storeShare)
            .toList());
  }

  private void decryptShard(DecryptionChecker checker, int shardIndex, List<TrusteeId> trustees) {
    ElectionSnapshot snapshot = driver.getSnapshot();
    StoredBlob plaintexts =
        timer.callPhase(
            "combine_shard",
            1,
            () ->
                board.storeRecords(
                    checker
                        .combineShares(snapshot, shardIndex, snapshot.count().shares())
                        .orElseThrow()));
    driver.postMessage(
        TrusteeId.ofReplica(shardIndex),
        new PlaintextsMessage(getListHash(), shardIndex, plaintexts));
    PlaintextClaim claim = driver.getSnapshot().count().claims().getLast();
    AggregateDecryption aggregate =
        timer.callPhase("aggregate_shard", 1, () -> checker.getAggregate(claim));
    postMessages(
        trustees,
        trustees.parallelStream()
            .map(
                trustee ->
                    createProver(trustee)
                        .createAggregateShare(getCeremony(trustee), aggregate)
                        .orElseThrow())
            .map(
                share -> new AggregateShareMessage(getListHash(), claim.entry().entryHash(), share))
            .toList());
  }

  /** Members with consecutive indexes would have unusually short Lagrange coefficients. */
  private static Stream<TrusteeId> drawThreshold(Committee committee) {
    List<TrusteeId> members = new ArrayList<>(committee.getMembers());
    Collections.shuffle(members);
    return members.stream().limit(committee.threshold());
  }

  private TrusteeProver createProver(TrusteeId trustee) {
    return new SeededProver(
        manifest,
        election.getKey(trustee),
        driver.getSnapshot().getFirstEntryHash(),
        verifier.getProofVerifier());
  }

  private Ceremony getCeremony(TrusteeId trustee) {
    return driver.getSnapshot().getCeremony(trustee.role());
  }

  private Hash getListHash() {
    return driver.getCascade().getCurrentListHash();
  }

  private void postMessages(List<TrusteeId> authors, List<? extends TrusteeMessage> messages) {
    for (int index = 0; index < authors.size(); index++) {
      driver.postMessage(authors.get(index), messages.get(index));
    }
  }

  private <T> List<T> mapConcurrently(
      String phase, List<TrusteeId> group, Function<TrusteeId, T> work) {
    return timer.callPhase(phase, group.size(), () -> group.parallelStream().map(work).toList());
  }

  private static List<List<TrusteeId>> splitIntoGroups(List<TrusteeId> trustees) {
    return IndexRange.split(
            trustees.size(), Math.ceilDiv(Parallelism.getThreadCount(), CORES_PER_TRUSTEE))
        .stream()
        .map(range -> trustees.subList(range.from(), range.to()))
        .toList();
  }

  private static void requireValid(Optional<VerificationException> defect) {
    if (defect.isPresent()) {
      throw defect.get();
    }
  }
}
