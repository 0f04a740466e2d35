package org.mixvote.board.testing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.mixvote.board.environment.Refusal;
import org.mixvote.board.environment.ReplicaHost;
import org.mixvote.board.message.Message;
import org.mixvote.board.message.Proposal;
import org.mixvote.board.state.SubmissionResult;
import org.mixvote.common.Hash;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;

/** A host whose clock and background tasks advance only when the test says so. */
public final class ManualHost implements ReplicaHost {
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private final Map<Integer, List<Message>> sentMessages = new HashMap<>();
  private long nowMillis;

  public void advanceClock(long millis) {
    nowMillis += millis;
  }

  /** Returns the messages that were sent to {@code peerIndex} alone. */
  public List<Message> getSentMessages(int peerIndex) {
    return sentMessages.computeIfAbsent(peerIndex, _ -> new ArrayList<>());
  }

  public void runNewestTask() {
    tasks.removeLast().run();
  }

  public void runNextTask() {
    tasks.remove().run();
  }

  @Override
  public long getWallTimeMillis() {
    return nowMillis;
  }

  @Override
  public long getMonotonicMillis() {
    return nowMillis;
  }

  @Override
  public <T> void runInBackground(Supplier<T> task, Consumer<T> continuation) {
    tasks.add(() -> continuation.accept(task.get()));
  }

  @Override
  public void sendMessage(int peerIndex, Message message) {
    getSentMessages(peerIndex).add(message);
  }

  @Override
  public void broadcastMessage(Message message) {}

  @Override
  public void onSubmissionResolved(Hash leafHash, SubmissionResult result) {}

  @Override
  public void onCheckpointCertified(CertifiedCheckpoint checkpoint) {}

  @Override
  public void onProposalRefused(Proposal proposal, Refusal refusal) {}
}
