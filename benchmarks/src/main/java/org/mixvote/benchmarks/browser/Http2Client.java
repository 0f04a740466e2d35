package org.mixvote.benchmarks.browser;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The part of HTTP/2 that a page's requests need, with Chromium's settings and headers. Its windows
 * exceed what one visit receives, so it never updates them. Confined to its event loop.
 */
final class Http2Client extends ByteToMessageDecoder {
  private static final byte[] CHROMIUM_SETTINGS =
      HexFormat.of().parseHex("000100010000" + "000200000000" + "000400600000" + "000600040000");
  private static final int CHROMIUM_WINDOW_INCREMENT = 15_663_105;
  private static final List<AsciiString> HEADER_NAMES_AND_VALUES =
      Stream.of(
              "pragma: no-cache",
              "cache-control: no-cache",
              "sec-ch-ua-platform: \"Linux\"",
              "user-agent: Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/156.0.0.0 Safari/537.36",
              "sec-ch-ua: \"Chromium\";v=\"156\", \"Not A Brand\";v=\"99\"",
              "sec-ch-ua-mobile: ?0",
              "accept: */*",
              "origin: https://vote.example",
              "sec-fetch-site: cross-site",
              "sec-fetch-mode: cors",
              "sec-fetch-dest: empty",
              "accept-encoding: gzip, deflate, br, zstd",
              "accept-language: en-US,en;q=0.9",
              "priority: u=1, i")
          .flatMap(header -> Stream.of(header.split(": ", 2)))
          .map(AsciiString::new)
          .toList();

  /** Completes with whether the TLS session was resumed, or fails if the handshake does. */
  final CompletableFuture<Boolean> establishment = new CompletableFuture<>();

  private final TlsClient tls;
  private final String authority;
  private final DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder();
  private final DefaultHttp2HeadersDecoder decoder = new DefaultHttp2HeadersDecoder(false);
  private final Map<Integer, Exchange> exchangesByStreamId = new HashMap<>(4);
  private int nextStreamId = 1;
  private boolean isUsable = true;

  Http2Client(TlsClient tls, String authority) {
    this.tls = tls;
    this.authority = authority;
  }

  boolean isUsable() {
    return isUsable;
  }

  void sendRequest(Exchange exchange) {
    int streamId = nextStreamId;
    nextStreamId += 2;
    boolean isPost = exchange.requestBody.length > 0;
    Http2Headers headers = new DefaultHttp2Headers(false);
    headers.method(isPost ? "POST" : "GET").authority(authority).scheme("https");
    headers.path(exchange.path);
    if (isPost) {
      headers.addInt("content-length", exchange.requestBody.length);
    }
    for (int index = 0; index < HEADER_NAMES_AND_VALUES.size(); index += 2) {
      headers.add(HEADER_NAMES_AND_VALUES.get(index), HEADER_NAMES_AND_VALUES.get(index + 1));
    }
    ByteBuf block = Unpooled.buffer(640);
    try {
      encoder.encodeHeaders(streamId, headers, block);
    } catch (Http2Exception exception) {
      throw new IllegalStateException(exception);
    }
    int flags = Http2Flags.END_HEADERS | (isPost ? 0 : Http2Flags.END_STREAM);
    exchangesByStreamId.put(streamId, exchange);
    tls.sendData(encodeFrame(Http2FrameTypes.HEADERS, flags, streamId, block));
    if (isPost) {
      ByteBuf body = Unpooled.wrappedBuffer(exchange.requestBody);
      tls.sendData(encodeFrame(Http2FrameTypes.DATA, Http2Flags.END_STREAM, streamId, body));
    }
  }

  /** Resets the stream of {@code exchange}, if it is open. */
  void cancelRequest(Exchange exchange) {
    for (Map.Entry<Integer, Exchange> stream : exchangesByStreamId.entrySet()) {
      if (stream.getValue().equals(exchange)) {
        ByteBuf code = Unpooled.copyInt((int) Http2Error.CANCEL.code());
        tls.sendData(encodeFrame(Http2FrameTypes.RST_STREAM, 0, stream.getKey(), code));
        exchangesByStreamId.remove(stream.getKey());
        return;
      }
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof TlsClient.Established(boolean isResumed)) {
      ByteBuf preface = Unpooled.buffer().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
      ByteBuf settings = Unpooled.wrappedBuffer(CHROMIUM_SETTINGS);
      ByteBuf increment = Unpooled.copyInt(CHROMIUM_WINDOW_INCREMENT);
      preface.writeBytes(encodeFrame(Http2FrameTypes.SETTINGS, 0, 0, settings));
      tls.sendData(preface.writeBytes(encodeFrame(Http2FrameTypes.WINDOW_UPDATE, 0, 0, increment)));
      establishment.complete(isResumed);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    failConnection(String.valueOf(cause.getMessage()));
    var _ = context.close();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    failConnection("connection closed");
  }

  void failConnection(String cause) {
    isUsable = false;
    establishment.completeExceptionally(new Exchange.Failure(cause));
    failStreams(0, cause);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Http2Exception {
    if (input.readableBytes() < Http2CodecUtil.FRAME_HEADER_LENGTH
        || input.readableBytes()
            < Http2CodecUtil.FRAME_HEADER_LENGTH + input.getUnsignedMedium(input.readerIndex())) {
      return;
    }
    int byteCount = input.readUnsignedMedium();
    byte type = input.readByte();
    Http2Flags flags = new Http2Flags(input.readUnsignedByte());
    int streamId = input.readInt();
    ByteBuf payload = input.readSlice(byteCount);
    switch (type) {
      case Http2FrameTypes.HEADERS, Http2FrameTypes.DATA ->
          readResponse(type, flags, streamId, payload);
      case Http2FrameTypes.SETTINGS, Http2FrameTypes.PING -> {
        if (!flags.ack()) {
          ByteBuf echo = type == Http2FrameTypes.PING ? payload : Unpooled.EMPTY_BUFFER;
          tls.sendData(encodeFrame(type, Http2Flags.ACK, 0, echo));
        }
      }
      case Http2FrameTypes.RST_STREAM -> {
        Exchange exchange = exchangesByStreamId.remove(streamId);
        if (exchange != null) {
          exchange.failExchange("stream reset");
        }
      }
      case Http2FrameTypes.GO_AWAY -> {
        isUsable = false;
        failStreams(payload.readInt(), "GOAWAY");
      }
      default -> {}
    }
  }

  private void readResponse(byte type, Http2Flags flags, int streamId, ByteBuf payload)
      throws Http2Exception {
    Exchange exchange = exchangesByStreamId.get(streamId);
    if (type == Http2FrameTypes.HEADERS) {
      // The headers of a cancelled stream still change the decoder's table.
      Http2Headers headers =
          decoder.decodeHeaders(streamId, payload.skipBytes(flags.getNumPriorityBytes()));
      if (exchange != null) {
        exchange.statusCode = Integer.parseInt(headers.status().toString());
        exchange.retryAfterSeconds = headers.getInt("retry-after", 0);
        exchange.isCompressed = headers.contains("content-encoding");
      }
    } else if (exchange != null && !exchange.path.equals("/")) {
      exchange.responseBody.writeBytes(payload);
    }
    if (exchange != null && flags.endOfStream()) {
      exchangesByStreamId.remove(streamId);
      exchange.completion.complete(exchange);
    }
  }

  private void failStreams(int lastProcessedStreamId, String cause) {
    for (int streamId : List.copyOf(exchangesByStreamId.keySet())) {
      Exchange exchange =
          streamId > lastProcessedStreamId ? exchangesByStreamId.remove(streamId) : null;
      if (exchange != null) {
        exchange.failExchange(cause);
      }
    }
  }

  private static ByteBuf encodeFrame(byte type, int flags, int streamId, ByteBuf payload) {
    ByteBuf frame = Unpooled.buffer(payload.readableBytes() + 10);
    frame.writeMedium(payload.readableBytes()).writeByte(type).writeByte(flags).writeInt(streamId);
    return frame.writeBytes(payload);
  }
}
