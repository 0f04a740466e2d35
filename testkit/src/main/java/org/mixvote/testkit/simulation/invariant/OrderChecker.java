package org.mixvote.testkit.simulation.invariant;

import java.util.BitSet;
import java.util.List;
import org.mixvote.board.message.Block;
import org.mixvote.board.state.Entry;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.CancellationEntry;
import org.mixvote.election.entry.DecryptionShareMessage;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.EmbargoExtensionEntry;
import org.mixvote.election.entry.ReissueEntry;
import org.mixvote.election.entry.RevocationEntry;
import org.mixvote.election.entry.TrusteeEntry;

/** Checks the decided log against the roll changes and court orders in it, without the state. */
public final class OrderChecker {
  private final BitSet indexesWithBallot = new BitSet();
  private final BitSet changedIndexes = new BitSet();
  private long embargoTimeMillis;
  private boolean hasShare;
  private boolean isCancelled;

  private OrderChecker() {}

  public static void checkBlocks(List<Block> blocks) {
    OrderChecker checker = new OrderChecker();
    for (Block block : blocks) {
      for (Entry entry : block.getPayload()) {
        if (!entry.isBoardEntry()) {
          boolean isAllowed =
              !checker.isCancelled
                  && checker.applyEntry(
                      ElectionEntry.fromEntry(entry.getBytes()), block.getTimeMillis());
          Invariant.ORDERS.require(isAllowed, () -> entry + " contradicts an earlier entry");
        }
      }
    }
  }

  /** Returns whether the entry is allowed. Every simulated ballot has a key of the roll. */
  private boolean applyEntry(ElectionEntry entry, long timeMillis) {
    return switch (entry) {
      case BallotEntry ballot -> {
        indexesWithBallot.set(ballot.ballot().getRollIndex());
        yield !changedIndexes.get(ballot.ballot().getRollIndex());
      }
      case ReissueEntry reissue -> {
        changedIndexes.set(reissue.rollIndex());
        yield true;
      }
      case RevocationEntry revocation -> {
        changedIndexes.set(revocation.rollIndex());
        yield !indexesWithBallot.get(revocation.rollIndex());
      }
      case EmbargoExtensionEntry embargo -> {
        embargoTimeMillis = embargo.embargoTimeMs();
        yield !hasShare;
      }
      case CancellationEntry _ -> {
        isCancelled = true;
        yield !hasShare;
      }
      case TrusteeEntry signed when signed.message() instanceof DecryptionShareMessage -> {
        hasShare = true;
        yield timeMillis >= embargoTimeMillis;
      }
      default -> true;
    };
  }
}
