package org.mixvote.client.board;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.mixvote.common.Hash;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.tlog.key.Signature;
import org.mixvote.transport.http.HttpStatusException;

/** Asks the replicas whether they store a blob, without transferring it. */
final class BlobProbe {
  /** The replica lacks the descriptor, or a chunk. */
  private static final Set<Integer> ABSENCE_STATUS_CODES = Set.of(404, 409);

  private BlobProbe() {}

  /** Returns the answer of a quorum of {@code replicas}, or throws if no answer has one. */
  static boolean isBlobStored(List<HttpCopy> replicas, int quorumSize, Hash blobId)
      throws IOException {
    TaskGroup<Boolean> tasks = new TaskGroup<>();
    replicas.forEach(replica -> tasks.startTask(() -> probeReplica(replica, blobId)));
    List<Boolean> answers = new ArrayList<>();
    try {
      while (tasks.getPendingCount() > 0) {
        Optional<Boolean> answer = tasks.pollResult(HttpCopy.REQUEST_TIMEOUT);
        answer.ifPresent(answers::add);
        if (answer.isPresent() && Collections.frequency(answers, answer.get()) >= quorumSize) {
          return answer.get();
        }
      }
    } finally {
      tasks.interruptTasks();
    }
    throw new IOException(
        "fewer than %s replicas agree on whether blob %s is stored".formatted(quorumSize, blobId));
  }

  private static boolean probeReplica(HttpCopy replica, Hash blobId) throws IOException {
    try {
      replica.postBytes(
          BoardPaths.getAcknowledgementPath(blobId),
          new byte[0],
          Signature.BYTE_COUNT,
          HttpCopy.REQUEST_TIMEOUT);
      return true;
    } catch (IOException exception) {
      if (exception.getCause() instanceof HttpStatusException status
          && ABSENCE_STATUS_CODES.contains(status.getStatusCode())) {
        return false;
      }
      throw exception;
    }
  }
}
