package org.mixvote.transport.http;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.mixvote.transport.Futures;
import org.mixvote.transport.admission.FairExecutor;

/** Answers the requests of one route. {@link Router} describes how failures become responses. */
@FunctionalInterface
public interface RouteHandler {
  /** Runs on an event loop, so it must not block. */
  CompletableFuture<Response> handle(Request request);

  /** A handler that may block. */
  @FunctionalInterface
  interface Blocking {
    Response handle(Request request) throws IOException;
  }

  /** Returns a handler that calls {@code handler} on {@code executor}, where it may block. */
  static RouteHandler startOn(Executor executor, RouteHandler handler) {
    return request ->
        CompletableFuture.completedFuture(request)
            .thenComposeAsync(
                _ -> {
                  request.requireWaitingClient();
                  return handler.handle(request);
                },
                executor);
  }

  /** Returns a handler that calls {@code handler} in the client's share of {@code executor}. */
  static RouteHandler startOn(FairExecutor executor, RouteHandler handler) {
    return request -> startOn(executor.getExecutor(request.getClientId()), handler).handle(request);
  }

  /** Returns a handler that runs {@code handler} in the client's share of {@code executor}. */
  static RouteHandler runOn(FairExecutor executor, Blocking handler) {
    return request -> runOn(executor.getExecutor(request.getClientId()), handler).handle(request);
  }

  /** Returns a handler that runs {@code handler} on {@code executor}. */
  static RouteHandler runOn(Executor executor, Blocking handler) {
    return request ->
        Futures.callAsync(
            () -> {
              request.requireWaitingClient();
              return handler.handle(request);
            },
            executor);
  }
}
