package org.mixvote.transport.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class FirstRecordTest {
  @Test
  void clientHelloIsCompleteOnlyWithItsLastByte() throws Exception {
    ByteBuf hello = createClientHello();

    for (int byteCount = 0; byteCount < hello.readableBytes(); byteCount++) {
      assertThat(FirstRecord.isComplete(hello.slice(0, byteCount))).isFalse();
    }
    assertThat(FirstRecord.isComplete(hello)).isTrue();
  }

  @Test
  void onlyAPreSharedKeyOffersResumption() throws Exception {
    ByteBuf hello = createClientHello();

    assertThat(FirstRecord.offersResumption(hello)).isFalse();
    assertThat(FirstRecord.offersResumption(hello.writeShort(41).writeShort(0))).isTrue();
  }

  @Property(seed = "1")
  void arbitraryBytesAreReadWithinTheirBounds(@ForAll byte[] bytes) {
    boolean isOffered = FirstRecord.offersResumption(Unpooled.wrappedBuffer(bytes));

    assertThat(isOffered && bytes.length < 53).isFalse();
  }

  private static ByteBuf createClientHello() throws Exception {
    SSLEngine engine = SSLContext.getDefault().createSSLEngine();
    engine.setUseClientMode(true);
    ByteBuffer record = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    engine.wrap(ByteBuffer.allocate(0), record);
    return Unpooled.buffer().writeBytes(record.flip());
  }
}
