package org.mixvote.testkit.history;

import static java.util.Map.entry;

import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.bouncycastle.math.ec.ECPoint;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.mixvote.testkit.history.format.Archive;
import org.mixvote.testkit.history.format.Bytes;
import org.mixvote.testkit.history.format.Ciphertexts;
import org.mixvote.testkit.history.format.Entry;
import org.mixvote.testkit.history.format.Fields;
import org.mixvote.testkit.history.format.Group;
import org.mixvote.testkit.history.format.Trustee;

/** The state that the final log implies. Replaying it reports the entries that break a promise. */
final class ElectionModel {
  static final int CIPHERTEXT_OFFSET = 69;
  private static final int REVOTE_BURST_SIZE = 20;

  final Archive archive;
  final CascadeModel cascade;
  final Map<String, Entry> entriesById = new HashMap<>();
  final NavigableMap<Integer, Entry> currentBallots = new TreeMap<>();
  final Map<Trustee, List<ECPoint>> dealCommitments = new HashMap<>();
  boolean tooFewBallots;
  boolean cancelled;

  /** The smallest log size from which the embargo has ended for good. */
  int embargoEndLogSize;

  private final Violations violations;
  private final ScheduleModel schedule;
  private final Map<String, CeremonyModel> ceremonies = new HashMap<>();
  private final RollModel roll;
  private final Set<String> ephemeralKeys = new HashSet<>();
  private final Map<Integer, Long> nextRevoteTimesByVoter = new HashMap<>();
  private byte[] input = new byte[0];
  private String inputHash = "";

  ElectionModel(Archive archive, Violations violations) {
    this.archive = archive;
    this.violations = violations;
    cascade = new CascadeModel(archive, violations);
    schedule = new ScheduleModel(archive, violations);
    roll = new RollModel(archive, schedule, violations);
    for (String role : List.of(Trustee.MIXER, Trustee.REPLICA)) {
      ceremonies.put(role, new CeremonyModel(archive, role, schedule, violations));
    }
    archive.entries.forEach(this::applyEntry);
    ceremonies.values().forEach(ceremony -> dealCommitments.putAll(ceremony.dealCommitments));
  }

  List<Entry> listEntries(int type) {
    return archive.entries.stream().filter(entry -> entry.getType() == type).toList();
  }

  Entry findFirstEntry(int type, Trustee author) {
    return listEntries(type).stream()
        .filter(entry -> entry.getAuthor().equals(author))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no entry of type " + type));
  }

  ECPoint computeElectionKey() {
    return Group.sumPoints(dealCommitments.values().stream().map(List::getFirst).toList());
  }

  /** Returns the points of the cascade's input or of a logged output. */
  Ciphertexts readList(String listHash) {
    return Ciphertexts.decode(readListRecords(listHash));
  }

  byte[] readListRecords(String listHash) {
    return listHash.equals(inputHash) ? input : archive.readBlob(listHash);
  }

  /** Tells whether {@code code} is true of a ballot or roll change at the end of the log. */
  boolean isRefusalJustified(Entry entry, String code) {
    Fields body = entry.openBody();
    int voter = body.readInteger(4);
    ECPoint key = body.readPoint();
    Entry current = currentBallots.get(voter);
    boolean isBallot = entry.getType() == Entry.BALLOT;
    return switch (code) {
      case "polls_closed" -> schedule.closed;
      case "already_voted" ->
          current != null
              && (isBallot ? !isRevotingAllowed() : entry.getType() == Entry.REVOCATION);
      case "stale_replaced_hash" ->
          isBallot && current != null && !body.readHash().equals(current.computeId());
      case "revoked_credential" -> roll.isReplacedKey(voter, key);
      case "revoked_index" -> roll.isRevoked(voter);
      case "limit_reached" -> entry.getType() == Entry.REISSUE && roll.isAtReissueLimit(voter);
      case "not_on_roll" -> voter >= archive.getRollSize();
      default -> false;
    };
  }

  private boolean isRevotingAllowed() {
    return archive.manifest.required("revoting_allowed").asBoolean();
  }

  private void applyEntry(Entry entry) {
    Entry earlier = entriesById.putIfAbsent(entry.computeId(), entry);
    violations.require(
        earlier == null || entry.getType() < Entry.BALLOT, Check.ENTRY_DUPLICATED, entry);
    violations.require(!entry.hasAuthor() || isSignedByAuthor(entry), Check.ENTRY_SIGNATURE, entry);
    if (cancelled) {
      violations.require(entry.getType() < Entry.BALLOT, Check.ENTRY_AFTER_CANCELLATION, entry);
      if (entry.getType() == Entry.TICK) {
        schedule.applyTick(entry);
      }
      return;
    }
    if (!violations.require(belongsToShuffleProof(entry), Check.ENTRY_OF_OTHER_PROOF, entry)) {
      return;
    }
    boolean hadClosed = schedule.closed;
    switch (entry.getType()) {
      case Entry.TICK -> applyTick(entry);
      case Entry.BALLOT -> applyBallot(entry);
      case Entry.REISSUE -> roll.applyReissue(entry);
      case Entry.REVOCATION -> roll.applyRevocation(entry, currentBallots::containsKey);
      case Entry.CANCELLATION -> applyCancellation(entry);
      case Entry.RESCHEDULE -> schedule.applyReschedule(entry);
      case Entry.CLOSE_CONFIRMATION -> schedule.applyCloseConfirmation(entry);
      case Entry.EMBARGO_EXTENSION ->
          schedule.applyEmbargoExtension(entry, admitsCourtOrder(entry));
      case Entry.DEAL -> getCeremony(entry).applyDeal(entry);
      case Entry.COMPLAINT -> getCeremony(entry).applyComplaint(entry);
      case Entry.CONFIRMATION -> getCeremony(entry).applyConfirmation(entry);
      case Entry.VERIFIABLE_SHARE -> getCeremony(entry).applyVerifiableShare(entry);
      case Entry.COMMITMENT ->
          violations.require(
              !schedule.isPastCommitmentCutOff()
                  || cascade.needsCommitment(entry.getAuthor().role()),
              Check.COMMITMENT_AFTER_CUT_OFF,
              entry);
      default -> {}
    }
    if (schedule.closed && !hadClosed && !cancelled) {
      closePolls();
    }
    cascade.applyEntry(entry);
    if (!schedule.hasEmbargoEnded()) {
      embargoEndLogSize = entry.index() + 2;
      violations.require(
          entry.getType() < Entry.DECRYPTION_SHARE || entry.getType() > Entry.ACCUSATION,
          Check.DECRYPTION_UNDER_EMBARGO,
          entry);
    }
  }

  private boolean belongsToShuffleProof(Entry entry) {
    boolean hasCommitments = archive.rules.hasCommitments();
    return switch (entry.getType()) {
      case Entry.COMMITMENT -> hasCommitments;
      case Entry.READY, Entry.SHUFFLE -> entry.getFormatVersion() == (hasCommitments ? 1 : 2);
      default -> true;
    };
  }

  /** Tells whether there is no outcome before {@code order}, and no share can have left. */
  private boolean admitsCourtOrder(Entry order) {
    return !tooFewBallots && !(order.index() >= cascade.sealLogSize && schedule.hasEmbargoEnded());
  }

  private void applyCancellation(Entry cancellation) {
    cancelled =
        violations.require(
            archive.rules.hasCourtOrders() && admitsCourtOrder(cancellation),
            Check.CANCELLATION_INVALID,
            cancellation);
    schedule.closed |= cancelled;
  }

  private boolean isSignedByAuthor(Entry entry) {
    Fields fields = new Fields(entry.bytes());
    byte[] content = fields.readBytes(entry.bytes().length - Ed25519.SIGNATURE_SIZE);
    String firstEntryId =
        new Fields(entry.bytes()).skipBytes(entry.bytes().length - Entry.TRAILER_SIZE).readHash();
    return firstEntryId.equals(archive.entries.getFirst().computeId())
        && archive.isSignedBy(
            entry.getAuthor(),
            Bytes.concatenate(Bytes.encodeLabel("trustee-entry"), archive.electionId, content),
            fields.readBytes(Ed25519.SIGNATURE_SIZE));
  }

  private void applyTick(Entry tick) {
    boolean hadClosed = schedule.closed;
    long previousUptimeMs = schedule.uptimeMs;
    schedule.applyTick(tick);
    schedule.opened |= schedule.admitsBallots() && areKeysConfirmed();
    if (hadClosed) {
      cascade.advanceUptime(schedule.uptimeMs - previousUptimeMs);
    } else {
      ceremonies.values().forEach(CeremonyModel::applyTick);
    }
  }

  private void closePolls() {
    ByteArrayOutputStream points = new ByteArrayOutputStream();
    for (int offset : List.of(CIPHERTEXT_OFFSET, CIPHERTEXT_OFFSET + Group.POINT_SIZE)) {
      for (Entry ballot : currentBallots.values()) {
        points.writeBytes(ballot.openBody().skipBytes(offset).readBytes(Group.POINT_SIZE));
      }
    }
    input = points.toByteArray();
    inputHash = Archive.computeBlobId(Group.POINT_SIZE, input);
    tooFewBallots =
        currentBallots.size() < archive.manifest.required("minimum_ballot_count").asInt();
    if (!tooFewBallots) {
      cascade.startCascade(inputHash, currentBallots.size());
    }
  }

  private boolean areKeysConfirmed() {
    return ceremonies.values().stream().allMatch(CeremonyModel::isConfirmed);
  }

  private CeremonyModel getCeremony(Entry entry) {
    return Objects.requireNonNull(ceremonies.get(entry.getAuthor().role()));
  }

  private void applyBallot(Entry ballot) {
    violations.require(
        schedule.admitsBallots() && areKeysConfirmed(), Check.BALLOT_OUTSIDE_POLLS, ballot);
    Fields body = ballot.openBody();
    int voter = body.readInteger(4);
    roll.checkCredential(ballot);
    byte[] ephemeralKey =
        ballot.openBody().skipBytes(CIPHERTEXT_OFFSET).readBytes(Group.POINT_SIZE);
    violations.require(ephemeralKeys.add(Bytes.toHex(ephemeralKey)), Check.BALLOT_COPIED, ballot);
    Entry replaced =
        schedule.closed ? currentBallots.get(voter) : currentBallots.put(voter, ballot);
    violations.require(
        body.skipBytes(Group.POINT_SIZE)
                .readHash()
                .equals(replaced == null ? "0".repeat(64) : replaced.computeId())
            && (replaced == null || isRevotingAllowed()),
        Check.BALLOT_REPLACEMENT,
        ballot);
    if (replaced != null) {
      checkRevoteRate(voter, ballot);
    }
  }

  private void checkRevoteRate(int voter, Entry revote) {
    long intervalMs = archive.manifest.required("revote_interval_ms").asLong();
    long nextTimeMs = nextRevoteTimesByVoter.getOrDefault(voter, 0L);
    violations.require(
        nextTimeMs - (REVOTE_BURST_SIZE - 1) * intervalMs <= schedule.boardTimeMs,
        Check.REVOTE_RATE_EXCEEDED,
        revote);
    nextRevoteTimesByVoter.put(voter, Math.max(nextTimeMs, schedule.boardTimeMs) + intervalMs);
  }
}
