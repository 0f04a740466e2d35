package org.mixvote.transport.http;

import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.mixvote.transport.admission.Activity;

/**
 * The routes of one listener; add all of them before the listener starts.
 *
 * <p>In a pattern, {@code :name} matches one segment and {@code *name} the rest of the path. The
 * first matching route wins. A handler's failure becomes a JSON error: {@link HttpStatusException}
 * as given, {@code MalformedDataException} 400, {@code VerificationException} 422, {@code
 * RejectedExecutionException} and {@code TimeoutException} 503, and any other 500.
 */
public final class Router {
  private final List<Route> routes = new ArrayList<>();
  private final Map<String, Activity> activitiesByTargetPrefix = new LinkedHashMap<>();
  private boolean allowsCrossOriginRequests;
  private volatile boolean isStopping;

  public Router addGet(String pattern, RequestLimit limit, RouteHandler handler) {
    routes.add(new Route(HttpMethod.GET, Route.splitPath(pattern), 0, limit, handler));
    return this;
  }

  public Router addPost(
      String pattern, int maximumBodyByteCount, RequestLimit limit, RouteHandler handler) {
    routes.add(
        new Route(HttpMethod.POST, Route.splitPath(pattern), maximumBodyByteCount, limit, handler));
    return this;
  }

  public Router addPut(
      String pattern, int maximumBodyByteCount, RequestLimit limit, RouteHandler handler) {
    routes.add(
        new Route(HttpMethod.PUT, Route.splitPath(pattern), maximumBodyByteCount, limit, handler));
    return this;
  }

  /** Wraps the handlers of the routes added so far whose pattern starts with {@code pathPrefix}. */
  public void decorateHandlers(String pathPrefix, UnaryOperator<RouteHandler> decorator) {
    routes.replaceAll(
        route ->
            String.join("/", route.patternSegments()).startsWith(pathPrefix)
                ? new Route(
                    route.method(),
                    route.patternSegments(),
                    route.maximumBodyByteCount(),
                    route.limit(),
                    decorator.apply(route.handler()))
                : route);
  }

  /**
   * Lets pages of any origin use the routes, and tells browsers to keep using TLS. Only for routes
   * that need no authentication.
   */
  public Router allowCrossOriginRequests() {
    allowsCrossOriginRequests = true;
    return this;
  }

  /**
   * Makes the requests whose path and query start with {@code prefix} count as {@code activity}.
   * The first matching rule wins.
   */
  public Router classifyRequests(String prefix, Activity activity) {
    activitiesByTargetPrefix.put(prefix, activity);
    return this;
  }

  /** Returns the distinct limits of all routes. */
  public List<RequestLimit> getLimits() {
    return routes.stream().map(Route::limit).distinct().toList();
  }

  /** Returns each route's method and pattern, such as {@code GET /v1/ballots/:hash}. */
  public List<String> listRoutes() {
    return routes.stream()
        .map(route -> route.method() + " " + String.join("/", route.patternSegments()))
        .toList();
  }

  void refuseNewRequests() {
    isStopping = true;
  }

  void dispatchRequest(HttpServerRequest request, TransferMonitor transferMonitor) {
    String path = Objects.requireNonNullElse(request.path(), "");
    ServerExchange exchange = new ServerExchange(request, findActivity(request), transferMonitor);
    if (allowsCrossOriginRequests) {
      request
          .response()
          .putHeader("access-control-allow-origin", "*")
          .putHeader("access-control-expose-headers", "retry-after");
      if (request.isSSL()) {
        request.response().putHeader("strict-transport-security", "max-age=31536000");
      }
    }
    Optional<HttpStatusException> headError = RequestHeadValidator.findError(request);
    if (headError.isPresent()) {
      exchange.sendResponse(headError.get().toResponse());
      if (request.decoderResult().isFailure()) {
        // The decoder has lost the request's boundaries, and discards all further bytes.
        request.connection().close();
      }
      return;
    }
    if (allowsCrossOriginRequests && request.method().equals(HttpMethod.OPTIONS)) {
      exchange.sendResponse(createPreflightResponse());
      return;
    }
    if (isStopping) {
      exchange.sendResponse(
          new HttpStatusException(503, "stopping", "the server is shutting down").toResponse());
      return;
    }

    List<String> segments = Route.splitPath(path);
    HttpMethod method =
        request.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : request.method();
    List<String> allowedMethods = new ArrayList<>();
    for (Route route : routes) {
      Optional<Map<String, String>> parameters = route.matchPath(segments);
      if (parameters.isPresent() && route.method().equals(method)) {
        exchange.serveRoute(route, parameters.get());
        return;
      } else if (parameters.isPresent()) {
        allowedMethods.add(
            route.method().equals(HttpMethod.GET) ? "GET, HEAD" : route.method().name());
      }
    }
    exchange.sendResponse(
        allowedMethods.isEmpty()
            ? new HttpStatusException(404, "not_found", "no route matches " + path).toResponse()
            : new HttpStatusException(
                    405, "method_not_allowed", path + " does not support " + request.method())
                .toResponse()
                .withHeader("allow", String.join(", ", allowedMethods)));
  }

  private Activity findActivity(HttpServerRequest request) {
    String target = Objects.requireNonNullElse(request.uri(), "");
    for (Map.Entry<String, Activity> rule : activitiesByTargetPrefix.entrySet()) {
      if (target.startsWith(rule.getKey())) {
        return rule.getValue();
      }
    }
    return Activity.OTHER;
  }

  private static Response createPreflightResponse() {
    return Response.ofNoContent()
        .withHeader("access-control-allow-methods", "GET, POST")
        .withHeader("access-control-allow-headers", "content-type")
        .withHeader("access-control-max-age", "86400");
  }
}
