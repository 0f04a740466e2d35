package org.mixvote.trustee.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.transport.http.Router;

/** What a node reports on its admin listener besides the state of its trustee. */
public interface AdminExtension {
  AdminExtension NONE = new AdminExtension() {};

  /** Returns an alarm of the node that leaves its trustee running. */
  default Optional<Throwable> findAlarm() {
    return Optional.empty();
  }

  /** Returns why the node is not ready, or nothing if it is. */
  default Optional<String> findReadinessProblem() {
    return Optional.empty();
  }

  /** Returns whether the node serves a finished log, which needs no quorum and no recent tick. */
  default boolean isServingFinalLog() {
    return false;
  }

  /** Returns why clients cannot use a node that serves a finished log. */
  default Optional<String> findFinalLogProblem() {
    return Optional.empty();
  }

  /**
   * Returns whether the node has yet to confirm, since its start, that it has every logged blob.
   */
  default boolean lacksBlobs() {
    return false;
  }

  /** Returns the subdirectories of the data directory that may link to other volumes. */
  default List<Path> listSeparateDirectories() {
    return List.of();
  }

  /** Returns the failure of the latest write outside the trustee's directory. */
  default Optional<IOException> findWriteFailure() {
    return Optional.empty();
  }

  /** Returns the measured or configured rate of the slower direction of a mixer's link. */
  default Optional<Integer> findLinkRateMbps() {
    return Optional.empty();
  }

  /** Returns whether the node would wait for {@code mixer} while it is absent. */
  default boolean canExtendWait(TrusteeId mixer) {
    return false;
  }

  default void collectMetrics(MetricSet metrics) {}

  default void addRoutes(Router router) {}
}
