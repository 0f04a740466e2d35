package org.mixvote.transport.admission;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.haproxy.HAProxyMessage;
import io.netty.handler.codec.haproxy.HAProxyMessageDecoder;
import java.util.Optional;
import org.mixvote.transport.admission.ConnectionTable.Refusal;

/**
 * Reads the PROXY protocol header of a trusted proxy's connection. Vert.x's own support would
 * accept it from any peer, and disclose the address to its loggers.
 */
final class ProxyProtocolHandler extends SimpleChannelInboundHandler<HAProxyMessage> {
  private final AcceptedChannel channel;

  private ProxyProtocolHandler(AcceptedChannel channel) {
    this.channel = channel;
  }

  static void installHandlers(AcceptedChannel channel) {
    channel.pipeline().addLast(new HAProxyMessageDecoder(), new ProxyProtocolHandler(channel));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HAProxyMessage header) {
    // A proxy's own health check names no source.
    Optional.ofNullable(header.sourceAddress())
        .flatMap(TrustedProxies::parseAddress)
        .ifPresent(channel::setClientAddress);
    context.pipeline().remove(this);
  }

  /** Discards {@code failure}, whose message quotes the header. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    channel.refuseConnection(Refusal.HANDSHAKE_FAILURE);
  }
}
