package org.mixvote.election.state;

import static org.mixvote.election.state.rejection.RejectionCode.MALFORMED;

import java.util.function.Supplier;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.state.ballots.BallotSummary;
import org.mixvote.election.state.rejection.RejectedEntryException;
import org.mixvote.election.state.rejection.Rejection;
import org.mixvote.tlog.cache.EntrySummary;
import org.mixvote.tlog.entry.LogEntries;
import org.mixvote.tlog.entry.RejoinNonce;
import org.mixvote.tlog.entry.Tick;
import org.mixvote.tlog.merkle.MerkleHash;

/** A log entry on its way from the stateless checks to the state rules. */
sealed interface DecodedEntry {
  record OfTick(Tick tick) implements DecodedEntry {}

  record OfNonce(RejoinNonce nonce) implements DecodedEntry {}

  record OfElection(ElectionEntry entry, Hash hash) implements DecodedEntry {}

  /** A ballot that this node has applied at the same log index before. */
  record OfBallotSummary(BallotSummary ballot, Hash hash) implements DecodedEntry {}

  record Invalid(Rejection rejection) implements DecodedEntry {}

  /** Decodes {@code entry} without verifying it. */
  static DecodedEntry decode(byte[] entry) {
    return decode(entry, MerkleHash.hashLeaf(entry));
  }

  static DecodedEntry decode(byte[] entry, Hash leafHash) {
    return catchFailure(
        () ->
            switch (LogEntries.getType(entry)) {
              case Tick.TYPE -> new OfTick(Tick.fromEntry(entry));
              case RejoinNonce.TYPE -> new OfNonce(RejoinNonce.fromEntry(entry));
              default -> new OfElection(ElectionEntry.fromEntry(entry), leafHash);
            });
  }

  static DecodedEntry decodeSummary(EntrySummary summary) {
    return summary.getType() == BallotEntry.TYPE
        ? new OfBallotSummary(BallotSummary.decode(summary), summary.getLeafHash())
        : decode(summary.copyBody(), summary.getLeafHash());
  }

  /** Returns the result of {@code step}, or {@link Invalid} if it finds a defect in the entry. */
  static DecodedEntry catchFailure(Supplier<DecodedEntry> step) {
    try {
      return step.get();
    } catch (MalformedDataException exception) {
      return new Invalid(new Rejection(MALFORMED, String.valueOf(exception.getMessage())));
    } catch (RejectedEntryException exception) {
      return new Invalid(exception.getRejection());
    } catch (VerificationException exception) {
      return new Invalid(Rejection.fromFailure(exception));
    }
  }
}
