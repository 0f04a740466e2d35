package org.mixvote.transport.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.vertx.core.http.HttpConnection;
import org.mixvote.transport.VertxInternals;

/**
 * Makes the HTTP/2 messages of one turn of an event loop share a TLS record, a system call and a
 * packet.
 */
final class FlushConsolidation {
  private FlushConsolidation() {}

  static void installHandler(HttpConnection connection) {
    ChannelHandlerContext context = VertxInternals.findHandlerContext(connection).orElse(null);
    if (context != null
        && context.handler() instanceof Http2ConnectionHandler
        && !context.isRemoved()) {
      context
          .pipeline()
          .addBefore(
              context.name(),
              null,
              new FlushConsolidationHandler(
                  FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES,
                  /* consolidateWhenNoReadInProgress= */ true));
    }
  }
}
