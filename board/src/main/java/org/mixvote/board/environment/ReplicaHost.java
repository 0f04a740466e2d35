package org.mixvote.board.environment;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.mixvote.board.message.Message;
import org.mixvote.board.message.Proposal;
import org.mixvote.board.state.SubmissionResult;
import org.mixvote.common.Hash;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;

/** The clocks, network and threads of the deterministic core. No method may call back into it. */
public interface ReplicaHost {
  /**
   * The most concurrent background tasks: two for forwards, previews, a proposal and fetched
   * blocks.
   */
  int BACKGROUND_TASK_COUNT = 5;

  /** Returns epoch milliseconds, which only ticks depend on. */
  long getWallTimeMillis();

  /** Returns non-negative milliseconds that never decrease, which all timers run on. */
  long getMonotonicMillis();

  /** Sends without blocking. The message may be lost, delayed, reordered or duplicated. */
  void sendMessage(int peerIndex, Message message);

  /** Sends {@code message} to every other replica. */
  void broadcastMessage(Message message);

  /** Runs {@code task} on any thread, and later {@code continuation} on the core's thread. */
  <T> void runInBackground(Supplier<T> task, Consumer<T> continuation);

  /** Reports the result of all submissions so far of the entry with {@code leafHash}. */
  void onSubmissionResolved(Hash leafHash, SubmissionResult result);

  /** Reports a certified checkpoint that is larger than all earlier ones, and already applied. */
  void onCheckpointCertified(CertifiedCheckpoint checkpoint);

  /** Reports, for diagnosis, why this replica withholds its PREPARE. */
  void onProposalRefused(Proposal proposal, Refusal refusal);
}
