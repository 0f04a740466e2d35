package org.mixvote.board.environment;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.CertifiedBlock;
import org.mixvote.board.message.EntryBatch;
import org.mixvote.board.message.Vote;
import org.mixvote.board.message.VotePhase;
import org.mixvote.board.message.VoteStatement;
import org.mixvote.board.state.BoardTimeouts;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.ReplicaSignature;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;

/** The settings, seams and timer that the components of one core share. */
public final class ReplicaContext {
  /** A monotonic time so far in the past that every interval since it has elapsed. */
  public static final long DISTANT_PAST_MILLIS = Long.MIN_VALUE / 2;

  /** Four times what an honest peer sends for each block. */
  private static final int SIGNATURE_COUNT_PER_BLOCK = 12;

  private static final int MINIMUM_SIGNATURE_COUNT_PER_SECOND = 480;

  private final ReplicaSettings settings;
  private final ReplicaHost host;
  private final Authenticator authenticator;
  private final BoardStore store;
  private final List<TokenBucket> signatureBudgets;
  private final MovingMedian fsyncMillis = new MovingMedian();
  private final NavigableMap<Long, Long> recentFsyncMillisByEnd = new TreeMap<>();
  private long nextDeadlineMillis = Long.MAX_VALUE;

  public ReplicaContext(
      ReplicaSettings settings, ReplicaHost host, Authenticator authenticator, BoardStore store) {
    this.settings = settings;
    this.host = host;
    this.authenticator = authenticator;
    this.store = store;
    long signatureRate =
        Math.max(
            MINIMUM_SIGNATURE_COUNT_PER_SECOND,
            SIGNATURE_COUNT_PER_BLOCK * 1000L / settings.limits().blockIntervalMillis());
    this.signatureBudgets = createPerReplica(() -> new TokenBucket(signatureRate));
  }

  public LogIdentity getIdentity() {
    return settings.identity();
  }

  public int getReplicaIndex() {
    return settings.replicaIndex();
  }

  public int getReplicaCount() {
    return getIdentity().getReplicaCount();
  }

  public int getQuorumSize() {
    return getIdentity().getQuorumSize();
  }

  public BoardTimeouts getTimeouts() {
    return settings.timeouts();
  }

  public BoardLimits getLimits() {
    return settings.limits();
  }

  public ReplicaHost getHost() {
    return host;
  }

  public Authenticator getAuthenticator() {
    return authenticator;
  }

  public BoardStore getStore() {
    return store;
  }

  /** Calls {@link BoardStore#sync}, and measures its duration. */
  public void syncStore() {
    long startMillis = getNowMillis();
    store.sync();
    long endMillis = getNowMillis();
    fsyncMillis.addSample(endMillis - startMillis);
    recentFsyncMillisByEnd.headMap(endMillis - getTimeouts().censorshipTimeoutMillis()).clear();
    recentFsyncMillisByEnd.merge(endMillis, endMillis - startMillis, Math::max);
  }

  /** Returns the median duration of recent fsyncs. */
  public long getFsyncMillis() {
    return fsyncMillis.getValue();
  }

  /**
   * Returns that median as far as an fsync within the last censorship timeout confirms it. A
   * replica that awaits a proposal makes no fsync, so the median alone can describe a disk that has
   * recovered.
   */
  public long getConfirmedFsyncMillis() {
    long oldestEndMillis = getNowMillis() - getTimeouts().censorshipTimeoutMillis();
    return Math.min(
        getFsyncMillis(),
        recentFsyncMillisByEnd.tailMap(oldestEndMillis).values().stream().reduce(0L, Math::max));
  }

  /** Returns the time allowed for sending and storing {@code block}: a round timeout if full. */
  public long estimateTransferMillis(Block block) {
    return getTimeouts().roundTimeoutMillis()
        * block.getEntries().size()
        / EntryBatch.MAXIMUM_ENTRY_COUNT;
  }

  /** Returns an immutable list with one new element for each replica. */
  public <T> List<T> createPerReplica(Supplier<T> factory) {
    return Stream.generate(factory).limit(getReplicaCount()).toList();
  }

  public long getNowMillis() {
    return host.getMonotonicMillis();
  }

  /**
   * Returns whether {@code deadlineMillis} has passed, and schedules another step of the core for
   * that time. A passed deadline schedules it immediately, so the caller must then move or drop the
   * deadline.
   */
  public boolean pollDeadline(long deadlineMillis) {
    nextDeadlineMillis = Math.min(nextDeadlineMillis, deadlineMillis);
    return getNowMillis() >= deadlineMillis;
  }

  public void scheduleImmediateStep() {
    nextDeadlineMillis = DISTANT_PAST_MILLIS;
  }

  /** Returns the earliest deadline that was polled since the previous call. */
  public long takeNextDeadline() {
    long deadlineMillis = nextDeadlineMillis;
    nextDeadlineMillis = Long.MAX_VALUE;
    return deadlineMillis;
  }

  public Vote signVote(VoteStatement statement) {
    return new Vote(
        statement, authenticator.signMessage(statement.toSignedBytes(getIdentity().logId())));
  }

  /** Charges a peer for {@code count} signature checks. If that fails, its message is dropped. */
  public boolean tryChargeSignatures(int peerIndex, int count) {
    return signatureBudgets.get(peerIndex).tryAcquire(count, getNowMillis());
  }

  public void refundSignatures(int peerIndex, int count) {
    signatureBudgets.get(peerIndex).release(count);
  }

  public boolean isValidVote(Vote vote) {
    return authenticator.isValidSignature(
        vote.statement().toSignedBytes(getIdentity().logId()), vote.signature());
  }

  public boolean isValidCertificate(VotePhase phase, CertifiedBlock certified) {
    VoteStatement statement = VoteStatement.ofBlock(phase, certified.round(), certified.block());
    return isValidQuorum(statement.toSignedBytes(getIdentity().logId()), certified.signatures());
  }

  public boolean isValidCheckpoint(CertifiedCheckpoint certified) {
    return certified.checkpoint().logId().equals(getIdentity().logId())
        && isValidQuorum(certified.checkpoint().toNoteText(), certified.signatures());
  }

  public boolean isValidQuorum(byte[] message, List<ReplicaSignature> signatures) {
    return hasQuorumOfSigners(signatures)
        && signatures.stream()
            .allMatch(signature -> authenticator.isValidSignature(message, signature));
  }

  public boolean hasQuorumOfSigners(List<ReplicaSignature> signatures) {
    return signatures.size() >= getQuorumSize() && ReplicaSignature.isCanonicalOrder(signatures);
  }
}
