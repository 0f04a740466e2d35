package org.mixvote.trustee;

import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.mixvote.transport.http.RouteHandler;
import org.mixvote.trustee.board.TrusteeBoard;
import org.mixvote.trustee.prover.TrusteeProver;

/**
 * Wraps the collaborators of a trustee when it starts.
 *
 * @param board wraps everything that the trustee sends and receives
 * @param prover wraps every computation on the trustee's secrets
 * @param relay wraps the handler that sends relayed chunks to other trustees
 * @param heartbeat wraps the condition under which a mixer sends heartbeats
 */
public record TrusteeDecorator(
    UnaryOperator<TrusteeBoard> board,
    UnaryOperator<TrusteeProver> prover,
    UnaryOperator<RouteHandler> relay,
    UnaryOperator<BooleanSupplier> heartbeat) {
  /** Leaves all collaborators unchanged. */
  public static final TrusteeDecorator NONE =
      new TrusteeDecorator(UnaryOperator.identity(), UnaryOperator.identity());

  /** Creates a decorator that leaves the relay and the heartbeats unchanged. */
  public TrusteeDecorator(UnaryOperator<TrusteeBoard> board, UnaryOperator<TrusteeProver> prover) {
    this(board, prover, UnaryOperator.identity(), UnaryOperator.identity());
  }
}
