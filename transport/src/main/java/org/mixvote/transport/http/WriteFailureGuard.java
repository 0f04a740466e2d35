package org.mixvote.transport.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2LifecycleManager;
import io.netty.handler.codec.http2.Http2Stream;
import io.vertx.core.http.HttpConnection;
import org.mixvote.transport.VertxInternals;

/**
 * Keeps the failed writes of an HTTP/2 connection from recursing. Netty resets the stream of each
 * one. If the reset fails too, Vert.x visits all streams, and so closes the next one, whose unsent
 * body fails in turn. Confined to the connection's event loop.
 */
final class WriteFailureGuard implements Http2LifecycleManager {
  private final Http2ConnectionHandler handler;
  private boolean isHandlingError;

  private WriteFailureGuard(Http2ConnectionHandler handler) {
    this.handler = handler;
  }

  static void installGuard(HttpConnection connection) {
    ChannelHandlerContext context = VertxInternals.findHandlerContext(connection).orElse(null);
    if (context != null && context.handler() instanceof Http2ConnectionHandler handler) {
      handler.encoder().lifecycleManager(new WriteFailureGuard(handler));
    }
  }

  /** Ignores the errors of a closed channel, because closing it fails every stream. */
  @Override
  public void onError(ChannelHandlerContext context, boolean isOutbound, Throwable cause) {
    if (!context.channel().isActive()) {
      return;
    }
    if (isHandlingError) {
      context.executor().execute(() -> onError(context, isOutbound, cause));
      return;
    }
    isHandlingError = true;
    try {
      handler.onError(context, isOutbound, cause);
    } finally {
      isHandlingError = false;
    }
  }

  @Override
  public void closeStreamLocal(Http2Stream stream, ChannelFuture future) {
    handler.closeStreamLocal(stream, future);
  }

  @Override
  public void closeStreamRemote(Http2Stream stream, ChannelFuture future) {
    handler.closeStreamRemote(stream, future);
  }

  @Override
  public void closeStream(Http2Stream stream, ChannelFuture future) {
    handler.closeStream(stream, future);
  }

  @Override
  public ChannelFuture resetStream(
      ChannelHandlerContext context, int streamId, long errorCode, ChannelPromise promise) {
    return handler.resetStream(context, streamId, errorCode, promise);
  }

  @Override
  public ChannelFuture goAway(
      ChannelHandlerContext context,
      int lastStreamId,
      long errorCode,
      ByteBuf debugData,
      ChannelPromise promise) {
    return handler.goAway(context, lastStreamId, errorCode, debugData, promise);
  }
}
