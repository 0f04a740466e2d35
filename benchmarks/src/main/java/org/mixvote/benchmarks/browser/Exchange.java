package org.mixvote.benchmarks.browser;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPInputStream;

/** A request, which is a POST if it has a body, and its response. */
final class Exchange {
  /** A failure that is expected under load, and so has no stack trace. */
  static final class Failure extends RuntimeException {
    Failure(String message) {
      super(message, null, false, false);
    }
  }

  static final byte[] NO_BODY = {};

  /** The name of the request's kind in the metrics. */
  final String name;

  final String path;
  final byte[] requestBody;

  /** Completes when the response has ended. An earlier completion cancels the request. */
  final CompletableFuture<Exchange> completion = new CompletableFuture<>();

  final ByteBuf responseBody = Unpooled.buffer(0);
  int statusCode;
  int retryAfterSeconds;
  boolean isCompressed;

  Exchange(String name, String path, byte[] requestBody) {
    this.name = name;
    this.path = path;
    this.requestBody = requestBody;
  }

  void failExchange(String cause) {
    completion.completeExceptionally(new Failure(cause));
  }

  Exchange requireSuccess() {
    if (statusCode != 200) {
      throw new Failure("status " + statusCode);
    }
    return this;
  }

  JsonObject parseJson() {
    InputStream encoded = new ByteBufInputStream(responseBody.duplicate());
    try (InputStream input = isCompressed ? new GZIPInputStream(encoded) : encoded) {
      return new JsonObject(Buffer.buffer(input.readAllBytes()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
