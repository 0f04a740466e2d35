package org.mixvote.board.mempool;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.mixvote.board.environment.Authenticator;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.Rejection;
import org.mixvote.board.state.StateMachine;
import org.mixvote.common.MalformedDataException;
import org.mixvote.tlog.entry.RejoinNonce;

/** Runs the order-independent checks on entries from peers. Thread-safe. */
public final class Preverifier {
  private static final int BYTE_COUNT_PER_COST_UNIT = 512;
  private static final Rejection INVALID_BOARD_ENTRY =
      new Rejection("entry.reserved_type", "the entry is not a signed rejoin nonce", true);

  private final Authenticator authenticator;
  private final StateMachine stateMachine;

  public Preverifier(Authenticator authenticator, StateMachine stateMachine) {
    this.authenticator = authenticator;
    this.stateMachine = stateMachine;
  }

  /** Returns the signer's index if the preverified {@code entry} is a rejoin nonce. */
  public static OptionalInt findNonceSigner(Entry entry) {
    return entry.getType() == RejoinNonce.TYPE
        ? OptionalInt.of(RejoinNonce.fromEntry(entry.getBytes()).replicaIndex())
        : OptionalInt.empty();
  }

  /** Returns the cost of checking {@code entry}, which grows with its size. A ballot costs 1. */
  static int estimateCost(Entry entry) {
    return Math.ceilDiv(entry.getByteCount(), BYTE_COUNT_PER_COST_UNIT);
  }

  /** Returns the entries that fail. Of the board's own types, only a signed nonce passes. */
  public Map<Entry, Rejection> findInvalidEntries(List<Entry> entries) {
    Map<Entry, Rejection> rejections = new HashMap<>();
    List<Entry> applicationEntries = new ArrayList<>();
    for (Entry entry : entries) {
      if (!entry.isBoardEntry()) {
        applicationEntries.add(entry);
      } else if (!isSignedNonce(entry)) {
        rejections.put(entry, INVALID_BOARD_ENTRY);
      }
    }
    if (!applicationEntries.isEmpty()) {
      stateMachine
          .preverify(applicationEntries)
          .forEach((index, rejection) -> rejections.put(applicationEntries.get(index), rejection));
    }
    return rejections;
  }

  private boolean isSignedNonce(Entry entry) {
    try {
      return authenticator.isValidNonce(RejoinNonce.fromEntry(entry.getBytes()));
    } catch (MalformedDataException _) {
      return false;
    }
  }
}
