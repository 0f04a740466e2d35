package org.mixvote.transport.admission;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mixvote.transport.NodeTls;
import org.mixvote.transport.admission.ConnectionTable.Refusal;

/**
 * Withholds a connection's handshake messages from TLS until a {@link HandshakeQueue} runs them.
 */
final class HandshakeGate extends SimpleChannelInboundHandler<ByteBuf>
    implements HandshakeQueue.Handshake {
  /** Below this, reading continues, so that a client that disconnects costs no handshake. */
  private static final int READ_AHEAD_BYTE_COUNT = 8192;

  private final AcceptedChannel channel;
  private final Function<EventLoop, HandshakeQueue> queues;
  private @Nullable ByteBuf pendingBytes;
  private boolean hasStarted;
  private boolean isEstablished;

  HandshakeGate(AcceptedChannel channel, Function<EventLoop, HandshakeQueue> queues) {
    this.channel = channel;
    this.queues = queues;
  }

  @Override
  public void channelRegistered(ChannelHandlerContext context) {
    channel.startMonitoring();
    context.fireChannelRegistered();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    getQueue().removeHandshake(this);
    context.fireChannelInactive();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    if (context.pipeline().get(SslHandler.class) == null) {
      channel.completeHandshake(Optional.empty());
      context.fireChannelRead(bytes.retain()).pipeline().remove(this);
      return;
    }
    boolean isQueued = pendingBytes != null;
    pendingBytes =
        (pendingBytes == null ? Unpooled.buffer(bytes.readableBytes()) : pendingBytes)
            .writeBytes(bytes);
    if (!isEstablished) {
      channel.config().setAutoRead(pendingBytes.readableBytes() < READ_AHEAD_BYTE_COUNT);
    }
    if (!isQueued) {
      getQueue().addHandshake(channel.identifyHandshake(), this, hasStarted);
    }
  }

  @Override
  public void processMessages() {
    ChannelHandlerContext context = channel.pipeline().context(this);
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    ByteBuf bytes = pendingBytes;
    if (context == null || tls == null || bytes == null || channel.isAborted()) {
      return;
    }
    if (!hasStarted) {
      hasStarted = true;
      var _ = tls.handshakeFuture().addListener(_ -> completeHandshake(tls));
    }
    pendingBytes = null;
    if (isEstablished) {
      channel.pipeline().remove(this);
    } else {
      channel.config().setAutoRead(true);
    }
    context.fireChannelRead(bytes).fireChannelReadComplete();
  }

  @Override
  public void refuseHandshake() {
    channel.refuseConnection(Refusal.HANDSHAKE_QUEUE);
  }

  /** Runs before the requests that follow the handshake's last message are decoded. */
  private void completeHandshake(SslHandler tls) {
    if (!tls.handshakeFuture().isSuccess()) {
      return;
    }
    isEstablished = true;
    channel.completeHandshake(NodeTls.findPeerKey(tls.engine().getSession()));
    if (pendingBytes == null) {
      channel.pipeline().remove(this);
    } else {
      // These arrived during a task on a worker thread. TLS is not reentrant, so they follow later.
      getQueue().removeHandshake(this);
      channel.config().setAutoRead(true);
      channel.eventLoop().execute(this::processMessages);
    }
  }

  private HandshakeQueue getQueue() {
    return queues.apply(channel.eventLoop());
  }
}
