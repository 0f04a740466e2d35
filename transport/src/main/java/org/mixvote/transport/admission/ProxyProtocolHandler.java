package org.mixvote.transport.admission;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.haproxy.HAProxyMessage;
import io.netty.handler.codec.haproxy.HAProxyMessageDecoder;
import java.net.InetAddress;
import java.util.Optional;
import org.mixvote.transport.admission.ConnectionTable.Refusal;

/**
 * Reads the PROXY protocol header of a trusted proxy's connection. Vert.x's own support would
 * accept it from any peer, and disclose the address to its loggers.
 */
final class ProxyProtocolHandler extends SimpleChannelInboundHandler<HAProxyMessage> {
  private final AcceptedChannel channel;
  private final ByteBuf firstBytes;

  private ProxyProtocolHandler(AcceptedChannel channel, ByteBuf firstBytes) {
    this.channel = channel;
    this.firstBytes = firstBytes;
  }

  /** The handlers get {@code firstBytes} before anything from the socket. */
  static void installHandlers(AcceptedChannel channel, ByteBuf firstBytes) {
    channel
        .pipeline()
        .addLast(new HAProxyMessageDecoder(), new ProxyProtocolHandler(channel, firstBytes));
  }

  /** Returns the client's address if {@code bytes} start with a whole header that names one. */
  static Optional<InetAddress> peekAddress(ByteBuf bytes) {
    EmbeddedChannel decoder = new EmbeddedChannel(new HAProxyMessageDecoder());
    try {
      decoder.writeInbound(bytes.retainedDuplicate());
      return decoder.inboundMessages().peek() instanceof HAProxyMessage header
          ? findAddress(header)
          : Optional.empty();
    } catch (DecoderException _) {
      return Optional.empty();
    } finally {
      decoder.releaseInbound();
    }
  }

  /** A proxy's own health check names no source. */
  private static Optional<InetAddress> findAddress(HAProxyMessage header) {
    return Optional.ofNullable(header.sourceAddress()).flatMap(TrustedProxies::parseAddress);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.fireChannelActive();
    if (firstBytes.isReadable()) {
      context.pipeline().fireChannelRead(firstBytes).fireChannelReadComplete();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HAProxyMessage header) {
    findAddress(header).ifPresent(channel::setClientAddress);
    context.pipeline().remove(this);
  }

  /** Discards {@code failure}, whose message quotes the header. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    channel.refuseConnection(Refusal.HANDSHAKE_FAILURE);
  }
}
