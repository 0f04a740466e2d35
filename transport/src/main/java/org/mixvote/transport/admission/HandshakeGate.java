package org.mixvote.transport.admission;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import java.util.function.Function;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.mixvote.transport.NodeTls;
import org.mixvote.transport.admission.ConnectionTable.Refusal;

/**
 * Holds a TLS connection's first record until a {@link HandshakeScheduler} admits it. Until then it
 * also withholds the server's channel initializer, so that the connection has no TLS engine.
 */
final class HandshakeGate extends SimpleChannelInboundHandler<ByteBuf> implements Runnable {
  /** Above the largest record. Reading continues below it, to notice a client that has left. */
  private static final int READ_AHEAD_BYTE_COUNT = 20_000;

  private final AcceptedChannel channel;
  private final Function<EventLoop, HandshakeScheduler> schedulers;
  private final ByteBuf pendingBytes = Unpooled.buffer(0);
  private @Nullable ChannelHandler initializer;
  private boolean isQueued;

  HandshakeGate(AcceptedChannel channel, Function<EventLoop, HandshakeScheduler> schedulers) {
    this.channel = channel;
    this.schedulers = schedulers;
  }

  boolean isQueued() {
    return isQueued;
  }

  /** Netty calls this at the registration, before the initializer that follows the gate. */
  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    initializer = context.pipeline().removeLast();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    schedulers.apply(channel.eventLoop()).removeHandshake(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    channel.refuseConnection(Refusal.HANDSHAKE_FAILURE);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    pendingBytes.writeBytes(bytes);
    channel.config().setAutoRead(pendingBytes.readableBytes() < READ_AHEAD_BYTE_COUNT);
    if (!isQueued && FirstRecord.isComplete(pendingBytes)) {
      isQueued = true;
      schedulers
          .apply(channel.eventLoop())
          .addHandshake(
              this,
              channel.identifyHandshake(),
              channel.rankConnection(),
              FirstRecord.offersResumption(pendingBytes));
    }
  }

  /** Starts the handshake. */
  @Override
  public void run() {
    ChannelHandlerContext context = channel.pipeline().context(this);
    if (context == null || initializer == null || !channel.tryStartHandshake()) {
      return;
    }
    SslHandler tls = channel.pipeline().addLast(initializer).get(SslHandler.class);
    if (tls != null) {
      // The listener runs before the requests that follow the handshake are decoded.
      var _ =
          tls.handshakeFuture()
              .addListener(
                  handshake -> {
                    if (handshake.isSuccess()) {
                      SSLEngine engine = tls.engine();
                      channel.completeHandshake(
                          NodeTls.findPeerKey(
                              engine.getNeedClientAuth() ? engine.getSession() : null));
                    }
                  });
      channel.pipeline().remove(this);
      channel.config().setAutoRead(true);
      channel.pipeline().fireChannelRead(pendingBytes).fireChannelReadComplete();
    }
  }
}
