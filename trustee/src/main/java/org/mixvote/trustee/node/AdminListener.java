package org.mixvote.trustee.node;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.mixvote.election.json.Json;
import org.mixvote.election.participant.Address;
import org.mixvote.transport.Futures;
import org.mixvote.transport.http.HttpListener;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.ListenerLimits;
import org.mixvote.transport.http.RequestLimit;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.RouteHandler;
import org.mixvote.transport.http.Router;

/** The unauthenticated loopback listener on which a mixer or replica reports to its operator. */
public final class AdminListener {
  public static final String READINESS_PATH = "/readyz";

  private static final int MAXIMUM_REQUEST_COUNT = 16;

  private AdminListener() {}

  /** Binds {@code address}, which must be a loopback address, until {@code vertx} closes. */
  static void start(Vertx vertx, Address address, NodeMetrics metrics) throws IOException {
    NodeMonitor monitor = metrics.monitor();
    RequestLimit limit = new RequestLimit("admin", MAXIMUM_REQUEST_COUNT);
    Router router =
        new Router()
            .addGet(
                "/v1/trustee",
                limit,
                _ ->
                    CompletableFuture.completedFuture(
                        Response.ofJson(Json.encode(metrics.trustee().getStatus()))))
            .addGet("/healthz", limit, _ -> answerProbe("alarm", monitor.findHealthProblem()))
            .addGet(
                READINESS_PATH,
                limit,
                _ -> answerProbe("not_ready", monitor.findReadinessProblem()))
            .addGet(
                "/metrics",
                limit,
                RouteHandler.runOn(
                    Thread::startVirtualThread, _ -> metrics.collectMetrics().toResponse()));
    metrics.extension().addRoutes(router);
    HttpServerOptions options =
        new HttpServerOptions().setHost(address.host()).setPort(address.port());
    Futures.await(HttpListener.start(vertx, options, router, ListenerLimits.ADMIN));
  }

  private static CompletableFuture<Response> answerProbe(
      String errorCode, Optional<String> problem) {
    if (problem.isPresent()) {
      throw new HttpStatusException(503, errorCode, problem.get());
    }
    return CompletableFuture.completedFuture(Response.ofText("ok\n"));
  }
}
