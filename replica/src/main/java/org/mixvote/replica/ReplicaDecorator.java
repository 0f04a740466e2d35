package org.mixvote.replica;

import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.mixvote.board.environment.ReplicaHost;
import org.mixvote.transport.http.Router;
import org.mixvote.trustee.TrusteeDecorator;

/**
 * Wraps the collaborators of a replica when it starts.
 *
 * @param trustee wraps those of the replica's trustee
 * @param host wraps the clocks and the outgoing messages of the consensus core
 * @param nodeRoutes wraps handlers of the node listener, before it starts
 */
public record ReplicaDecorator(
    TrusteeDecorator trustee, UnaryOperator<ReplicaHost> host, Consumer<Router> nodeRoutes) {
  /** Leaves every collaborator unchanged. */
  public static final ReplicaDecorator NONE =
      new ReplicaDecorator(TrusteeDecorator.NONE, UnaryOperator.identity(), _ -> {});
}
