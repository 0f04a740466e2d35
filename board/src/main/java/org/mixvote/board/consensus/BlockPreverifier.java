package org.mixvote.board.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.mempool.Mempool;
import org.mixvote.board.mempool.Preverifier;
import org.mixvote.board.message.Block;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.StateMachine;
import org.mixvote.common.Hash;

/**
 * Preverifies the entries of one proposed block at a time in the background, so that a leader's
 * choice of entries cannot occupy the consensus thread.
 */
final class BlockPreverifier {
  enum Status {
    PENDING,
    VALID,
    INVALID
  }

  private final ReplicaContext context;
  private final Mempool mempool;
  private final Preverifier preverifier;
  private @Nullable Hash blockHash;
  private Status status = Status.VALID;
  private long startMillis;
  private long finishedMillis;

  BlockPreverifier(ReplicaContext context, StateMachine stateMachine, Mempool mempool) {
    this.context = context;
    this.mempool = mempool;
    this.preverifier = new Preverifier(context.getAuthenticator(), stateMachine);
  }

  boolean isRunning() {
    return status == Status.PENDING;
  }

  /** Returns the total time for which checks have run. */
  long getBusyMillis() {
    return finishedMillis + (isRunning() ? context.getNowMillis() - startMillis : 0);
  }

  /** Starts on {@code block}, which must be of the next height, once no other block is running. */
  Status pollStatus(Block block) {
    if (isRunning() || block.getHash().equals(blockHash)) {
      return status;
    }
    blockHash = block.getHash();
    List<Entry> unknownEntries = mempool.findAbsentEntries(block.getPayload());
    status = unknownEntries.isEmpty() ? Status.VALID : Status.PENDING;
    if (isRunning()) {
      startMillis = context.getNowMillis();
      context
          .getHost()
          .runInBackground(
              () -> preverifier.findInvalidEntries(unknownEntries),
              rejections -> {
                finishedMillis = getBusyMillis();
                status = rejections.isEmpty() ? Status.VALID : Status.INVALID;
              });
    }
    return status;
  }
}
