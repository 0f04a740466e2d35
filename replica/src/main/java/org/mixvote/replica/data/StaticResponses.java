package org.mixvote.replica.data;

import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Response;

/** Responses in the static layout of a board. */
final class StaticResponses {
  private StaticResponses() {}

  static Response createImmutable(byte[] body) {
    return Response.ofBytes(body)
        .withHeader("cache-control", "public, max-age=31536000, immutable");
  }

  static HttpStatusException createNotFound(String path) {
    return new HttpStatusException(404, "not_found", path + " is not on this board");
  }
}
