package org.mixvote.benchmarks.browser;

import static org.mixvote.benchmarks.browser.TlsKeySchedule.HASH_BYTE_COUNT;
import static org.mixvote.benchmarks.browser.TlsKeySchedule.deriveSecret;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import javax.crypto.Cipher;
import org.jspecify.annotations.Nullable;
import org.mixvote.benchmarks.browser.ClientHello.Ticket;
import org.mixvote.benchmarks.browser.TlsKeySchedule.RecordCipher;

/**
 * A TLS 1.3 client for load tests only: it authenticates no server and keeps nothing secret, and so
 * needs no public-key operation. It passes application data on to the next handler.
 */
final class TlsClient extends ByteToMessageDecoder {
  private static final int CHANGE_CIPHER_SPEC = 20;
  private static final int ALERT = 21;
  private static final int HANDSHAKE = 22;
  private static final int APPLICATION_DATA = 23;
  private static final int SERVER_HELLO = 2;
  private static final int NEW_SESSION_TICKET = 4;
  private static final int FINISHED = 20;
  private static final int HEADER_BYTE_COUNT = 5;

  /** The user event that follows the client's Finished message. */
  record Established(boolean isResumed) {}

  private final Channel channel;
  private final @Nullable Ticket offeredTicket;
  private final Consumer<Ticket> ticketStore;
  private final MessageDigest transcript = TlsKeySchedule.createDigest();
  private final ByteBuf handshakeBytes = Unpooled.buffer(0);
  private @Nullable RecordCipher decryption;
  private @Nullable RecordCipher encryption;
  private boolean isResumed;
  private byte[] handshakeSecret = {};
  private byte[] clientHandshakeSecret = {};
  private byte[] resumptionSecret = {};

  TlsClient(Channel channel, @Nullable Ticket offeredTicket, Consumer<Ticket> ticketStore) {
    this.channel = channel;
    this.offeredTicket = offeredTicket;
    this.ticketStore = ticketStore;
  }

  /** Sends {@code prefix} and the ClientHello in one write. */
  void startHandshake(byte[] prefix) {
    byte[] hello = ClientHello.encodeMessage(offeredTicket);
    transcript.update(hello);
    writeBytes(prefix, encodeHeader(HANDSHAKE, hello.length), hello);
  }

  /** Sends {@code data} as one record. */
  void sendData(ByteBuf data) {
    writeBytes(encryptRecord(APPLICATION_DATA, data));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws IOException {
    if (input.readableBytes() < HEADER_BYTE_COUNT) {
      return;
    }
    int byteCount = input.getUnsignedShort(input.readerIndex() + 3);
    if (input.readableBytes() < HEADER_BYTE_COUNT + byteCount) {
      return;
    }
    byte[] header = readBytes(input, HEADER_BYTE_COUNT);
    byte[] content = readBytes(input, byteCount);
    int type = header[0];
    if (type == APPLICATION_DATA) {
      content = Objects.requireNonNull(decryption).processRecord(header, content);
      byteCount = content.length;
      do {
        type = content[--byteCount];
      } while (type == 0);
    }
    switch (type) {
      case APPLICATION_DATA -> output.add(Unpooled.wrappedBuffer(content, 0, byteCount));
      case HANDSHAKE -> readMessages(context, content, byteCount);
      case ALERT -> throw new IOException("TLS alert " + content[1]);
      default -> {}
    }
  }

  private void readMessages(ChannelHandlerContext context, byte[] content, int byteCount) {
    handshakeBytes.writeBytes(content, 0, byteCount);
    while (handshakeBytes.readableBytes() >= 4) {
      int messageByteCount = 4 + handshakeBytes.getUnsignedMedium(handshakeBytes.readerIndex() + 1);
      if (handshakeBytes.readableBytes() < messageByteCount) {
        return;
      }
      byte[] message = readBytes(handshakeBytes, messageByteCount);
      transcript.update(message);
      ByteBuf body = Unpooled.wrappedBuffer(message).skipBytes(4);
      switch (message[0]) {
        case SERVER_HELLO -> readServerHello(body);
        case FINISHED -> finishHandshake(context);
        case NEW_SESSION_TICKET -> readTicket(body);
        default -> {}
      }
    }
    handshakeBytes.clear().capacity(0);
  }

  private void readServerHello(ByteBuf body) {
    body.skipBytes(34);
    // The session id, the cipher suite, the compression method and the extensions' length.
    body.skipBytes(body.readUnsignedByte() + 5);
    byte[] sharedSecret = {};
    while (body.isReadable()) {
      int type = body.readUnsignedShort();
      ByteBuf extension = body.readSlice(body.readUnsignedShort());
      isResumed |= type == ClientHello.PRE_SHARED_KEY_EXTENSION;
      if (type == ClientHello.KEY_SHARE_EXTENSION) {
        sharedSecret = ClientHello.computeSharedSecret(extension);
      }
    }
    byte[] preSharedKey =
        isResumed
            ? Objects.requireNonNull(offeredTicket).preSharedKey()
            : new byte[HASH_BYTE_COUNT];
    handshakeSecret =
        TlsKeySchedule.computeNextSecret(
            TlsKeySchedule.computeEarlySecret(preSharedKey), sharedSecret);
    byte[] hash = hashTranscript();
    clientHandshakeSecret = deriveSecret(handshakeSecret, "c hs traffic", hash);
    encryption = new RecordCipher(Cipher.ENCRYPT_MODE, clientHandshakeSecret);
    decryption =
        new RecordCipher(Cipher.DECRYPT_MODE, deriveSecret(handshakeSecret, "s hs traffic", hash));
  }

  private void finishHandshake(ChannelHandlerContext context) {
    byte[] hash = hashTranscript();
    ByteBuf finished = Unpooled.buffer().writeByte(FINISHED).writeMedium(HASH_BYTE_COUNT);
    finished.writeBytes(TlsKeySchedule.computeFinished(clientHandshakeSecret, hash));
    transcript.update(finished.nioBuffer());
    writeBytes(
        encodeHeader(CHANGE_CIPHER_SPEC, 1), new byte[] {1}, encryptRecord(HANDSHAKE, finished));
    byte[] master = TlsKeySchedule.computeNextSecret(handshakeSecret, new byte[HASH_BYTE_COUNT]);
    encryption = new RecordCipher(Cipher.ENCRYPT_MODE, deriveSecret(master, "c ap traffic", hash));
    decryption = new RecordCipher(Cipher.DECRYPT_MODE, deriveSecret(master, "s ap traffic", hash));
    resumptionSecret = deriveSecret(master, "res master", hashTranscript());
    context.fireUserEventTriggered(new Established(isResumed));
  }

  private void readTicket(ByteBuf body) {
    int ageOffset = body.skipBytes(4).readInt();
    byte[] nonce = readBytes(body, body.readUnsignedByte());
    ticketStore.accept(
        new Ticket(
            readBytes(body, body.readUnsignedShort()),
            deriveSecret(resumptionSecret, "resumption", nonce),
            ageOffset,
            System.currentTimeMillis()));
  }

  private byte[] encryptRecord(int type, ByteBuf content) {
    byte[] plaintext = ByteBufUtil.getBytes(content.writeByte(type));
    byte[] header =
        encodeHeader(APPLICATION_DATA, plaintext.length + TlsKeySchedule.TAG_BYTE_COUNT);
    byte[] ciphertext = Objects.requireNonNull(encryption).processRecord(header, plaintext);
    byte[] record = Arrays.copyOf(header, header.length + ciphertext.length);
    System.arraycopy(ciphertext, 0, record, header.length, ciphertext.length);
    return record;
  }

  private byte[] hashTranscript() {
    try {
      return ((MessageDigest) transcript.clone()).digest();
    } catch (CloneNotSupportedException exception) {
      throw new IllegalStateException(exception);
    }
  }

  private void writeBytes(byte[]... parts) {
    ByteBuf buffer = channel.alloc().ioBuffer(2048);
    for (byte[] part : parts) {
      buffer.writeBytes(part);
    }
    var _ = channel.writeAndFlush(buffer, channel.voidPromise());
  }

  private static byte[] encodeHeader(int type, int byteCount) {
    return new byte[] {(byte) type, 3, 3, (byte) (byteCount >> 8), (byte) byteCount};
  }

  private static byte[] readBytes(ByteBuf input, int byteCount) {
    byte[] bytes = new byte[byteCount];
    input.readBytes(bytes);
    return bytes;
  }
}
