package org.mixvote.testkit.simulation.environment;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.mixvote.board.environment.Authenticator;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.CertifiedBlock;
import org.mixvote.board.message.Vote;
import org.mixvote.board.message.VotePhase;
import org.mixvote.board.message.VoteStatement;
import org.mixvote.board.state.Entry;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.ballot.BallotDraft;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.RevocationReason;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.ManifestBuilder;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionState;
import org.mixvote.election.state.EntryVerifier;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.PlaceholderMessages;
import org.mixvote.election.testing.TestElection;
import org.mixvote.election.testing.TestTimeouts;
import org.mixvote.testkit.simulation.plan.SimulationPlan;
import org.mixvote.tlog.merkle.MerkleHash;

/**
 * The keys, ceremony and ballots that the simulations of one thread share, with the memoized
 * results of signing and verifying. No simulated behaviour depends on what is memoized.
 */
public final class SimulatedElection {
  /** A ballot with the facts that the checker needs, recorded without decoding it. */
  public record PreparedBallot(
      Entry entry, int rollIndex, Optional<Hash> replacedHash, Hash ciphertextHash) {}

  private static final int MIXER_COUNT = 4;
  private static final int VOTER_COUNT = 16;

  /** Exceeds the longest voting period of a plan plus the largest clock error. */
  private static final long LAST_INITIAL_TICK_LEAD_MILLIS = 25_000;

  private final TestElection election;
  private final EntryVerifier verifier;
  private final PlaceholderMessages placeholders;
  private final Memo<Entry> signedEntries = new Memo<>();
  private final List<PreparedBallot> ballots = new ArrayList<>();
  private final List<Authenticator> authenticators = new ArrayList<>();
  private final List<Entry> ceremonyEntries;
  private final List<Entry> rollChanges = new ArrayList<>();
  private final List<Entry> courtOrders = new ArrayList<>();

  public SimulatedElection() {
    this(SimulatedRules.VERSION_2);
  }

  public SimulatedElection(SimulatedRules rules) {
    election =
        new TestElection(
            SimulationPlan.REPLICA_COUNT,
            MIXER_COUNT,
            VOTER_COUNT,
            builder -> applySettings(builder, rules));
    verifier = new EntryVerifier(getManifest(), Memo.CAPACITY);
    placeholders = new PlaceholderMessages(election);
    for (KeyFile key : election.getKeys(Role.REPLICA)) {
      authenticators.add(
          new SimulatedAuthenticator(
              getManifest().getLogIdentity(), authenticators.size(), key.getSigningKey()));
    }
    ElectionDriver driver = new ElectionDriver(election);
    driver.completeCeremony();
    if (rules == SimulatedRules.DEFAULTS) {
      elapseSuspensionWindow(driver);
    }
    ceremonyEntries = driver.getLog().stream().map(Entry::of).toList();
    driver.openPolls();
    for (int rollIndex = 0; rollIndex < VOTER_COUNT; rollIndex++) {
      Optional<Hash> firstHash = Optional.of(addBallot(driver, rollIndex, Optional.empty()));
      if (rollIndex % 2 == 0) {
        // Two revotes compete for the first ballot, and a third replaces one of them.
        addBallot(driver, rollIndex, firstHash);
        addBallot(driver, rollIndex, Optional.of(addBallot(driver, rollIndex, firstHash)));
      }
    }
  }

  /** Creates an election of version 4 in which roll changes and court orders race with the rest. */
  public static SimulatedElection createWithOrders() {
    SimulatedElection simulated = new SimulatedElection(SimulatedRules.SHORT_TIMES);
    TestElection signer = simulated.election;
    for (int rollIndex = 0; rollIndex < VOTER_COUNT / 2; rollIndex++) {
      ElectionEntry change =
          rollIndex % 3 == 0
              ? signer.createReissue(rollIndex, 0, 1)
              : signer.createRevocation(rollIndex, 0, RevocationReason.PAPER);
      simulated.rollChanges.add(Entry.of(change.toEntry()));
    }
    simulated.courtOrders.add(
        Entry.of(signer.signEmbargoExtension(simulated.getClosingTimeMillis() + 20_000).toEntry()));
    simulated.courtOrders.add(Entry.of(signer.signCancellation("Court order").toEntry()));
    return simulated;
  }

  List<Entry> getRollChanges() {
    return rollChanges;
  }

  List<Entry> getCourtOrders() {
    return courtOrders;
  }

  public Manifest getManifest() {
    return election.getManifest();
  }

  public List<PreparedBallot> getBallots() {
    return ballots;
  }

  public Authenticator getAuthenticator(int replicaIndex) {
    return authenticators.get(replicaIndex);
  }

  public long getClosingTimeMillis() {
    return getManifest().getClosingTime().toInstant().toEpochMilli();
  }

  public long getStartTimeMillis(SimulationPlan plan) {
    return getClosingTimeMillis() - plan.closingMillis();
  }

  public ElectionState createState() {
    return new ElectionState(verifier, election.getRoll());
  }

  public Vote signVote(int replicaIndex, VoteStatement statement) {
    return new Vote(
        statement,
        getAuthenticator(replicaIndex)
            .signMessage(statement.toSignedBytes(getManifest().getElectionId())));
  }

  /** Returns the decided block of height 0, which every disk starts with. */
  CertifiedBlock createCeremonyBlock(int authorIndex) {
    Block block = new Block(0, authorIndex, MerkleHash.EMPTY_ROOT, ceremonyEntries);
    VoteStatement commit = VoteStatement.ofBlock(VotePhase.COMMIT, 0, block);
    return new CertifiedBlock(
        block,
        0,
        IntStream.range(0, SimulationPlan.REPLICA_COUNT)
            .mapToObj(index -> signVote(index, commit).signature())
            .toList());
  }

  /** Signs the message of {@code factory}, which {@code author} and {@code key} must determine. */
  Entry signMessage(
      TrusteeId author, Object key, Function<PlaceholderMessages, TrusteeMessage> factory) {
    return signedEntries.getValue(
        List.of(author, key),
        () -> Entry.of(election.signEntry(author, factory.apply(placeholders))));
  }

  private static ManifestBuilder applySettings(ManifestBuilder builder, SimulatedRules rules) {
    builder.setMinimumBallotCount(2);
    RuleSettings settings =
        rules == SimulatedRules.VERSION_2
            ? TestElection.RULE_SETTINGS
            : TestElection.VERSION_4_RULE_SETTINGS
                .withCascade(TestElection.CASCADE_WITH_DEADLINE)
                .withAllowanceMs(SimulatedRules.SHORT_ALLOWANCE_MS);
    return rules == SimulatedRules.DEFAULTS
        ? builder.setRuleSettings(RuleSettings.createDefault(TestElection.OPENING_TIME))
        : builder
            .setRevoteIntervalMs(500)
            .setRuleSettings(settings.withCascade(TestElection.CASCADE_WITH_DEADLINE))
            .setTimeouts(TestTimeouts.createWithGrace(2000));
  }

  /**
   * The gap after the ceremony is an outage, whose window would suspend the polls of every seed.
   */
  private static void elapseSuspensionWindow(ElectionDriver driver) {
    long windowMillis = RuleSettings.DEFAULT_SUSPENSION_WINDOW_MS;
    driver.appendTick(
        driver.getSnapshot().schedule().closingTimeMs()
            - LAST_INITIAL_TICK_LEAD_MILLIS
            - windowMillis);
    driver.advanceUptime(windowMillis);
  }

  /** Returns the hash of the new ballot. */
  private Hash addBallot(ElectionDriver driver, int rollIndex, Optional<Hash> replacedHash) {
    BallotDraft draft = driver.encryptAnswers(1);
    Entry entry =
        Entry.of(
            new BallotEntry(draft.sign(rollIndex, election.getCredential(rollIndex), replacedHash))
                .toEntry());
    ByteWriter ciphertext = new ByteWriter();
    draft.getCiphertext().encode(ciphertext);
    ballots.add(new PreparedBallot(entry, rollIndex, replacedHash, ciphertext.toHash()));
    return entry.getLeafHash();
  }
}
