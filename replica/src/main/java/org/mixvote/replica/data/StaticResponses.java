package org.mixvote.replica.data;

import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Response;

/** Responses in the static layout of a board. */
final class StaticResponses {
  private StaticResponses() {}

  /** For a path that has other content in the next election on this host, such as a tile's. */
  static Response requireRevalidation(Response response) {
    return response.withHeader("cache-control", "no-cache").withEntityTag();
  }

  /** Only for a path that contains the hash of its content. */
  static Response createImmutable(byte[] body) {
    return Response.ofBytes(body)
        .withHeader("cache-control", "public, max-age=31536000, immutable");
  }

  static HttpStatusException createNotFound(String path) {
    return new HttpStatusException(404, "not_found", path + " is not on this board");
  }
}
