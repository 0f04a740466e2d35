package org.mixvote.board.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.buffer.Buffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.mixvote.board.environment.TokenBucket;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.BlockResponse;
import org.mixvote.board.message.CertifiedBlock;
import org.mixvote.board.message.Forward;
import org.mixvote.board.message.Message;
import org.mixvote.board.message.Preview;
import org.mixvote.board.message.Proposal;
import org.mixvote.board.state.Entry;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.tlog.entry.Tick;

class LinkReaderTest {
  private static final Entry TICK = Entry.of(new Tick(1).toEntry());
  private static final List<Entry> TINY_ENTRIES =
      Collections.nCopies(8191, Entry.of(new byte[] {100}));

  private final LinkCodec encoder = new LinkCodec();
  private final List<Long> costs = new ArrayList<>();
  private final LinkReader reader =
      new LinkReader(
          new TokenBucket(LinkReader.BUDGET_BYTE_COUNT_PER_SECOND), (_, cost) -> costs.add(cost));

  @Test
  void framesOfTinyEntriesWaitForTheBudgetAndNoneIsLost() {
    Buffer bytes = Buffer.buffer();
    for (int count = 0; count < 25; count++) {
      bytes.appendBuffer(encodeFrame(new Forward(false, TINY_ENTRIES)));
    }

    assertThat(reader.tryDecodeAll(bytes, 0)).isFalse();
    assertThat(costs).hasSizeBetween(10, 16);
    assertThat(reader.tryDecodeAll(Buffer.buffer(), 1000)).isTrue();
    assertThat(costs).hasSize(25);
  }

  @Test
  void proposalIsChargedForThePreviewedEntriesThatItNames() {
    List<Entry> entries = Collections.nCopies(31, Entry.of(new byte[65_535]));
    reader.tryDecodeAll(encodeFrame(new Preview(entries)), 0);
    Buffer frame = encodeFrame(new Proposal(0, createBlock(entries), List.of(), List.of()));
    reader.tryDecodeAll(frame, 0);

    assertThat(frame.length()).isLessThan(100);
    assertThat(costs.getLast())
        .isGreaterThan(31 * 65_535L)
        .isLessThanOrEqualTo(MessageCost.computeUpperBound(frame.length()));
  }

  @Test
  void blockResponseIsLimitedToWhatAnHonestPeerSends() {
    CertifiedBlock full = new CertifiedBlock(createBlock(TINY_ENTRIES), 0, List.of());
    CertifiedBlock partial =
        new CertifiedBlock(createBlock(TINY_ENTRIES.subList(0, 4094)), 0, List.of());

    assertThat(reader.tryDecodeAll(encodeFrame(new BlockResponse(List.of(partial, full))), 0))
        .isTrue();
    assertThatThrownBy(
            () -> reader.tryDecodeAll(encodeFrame(new BlockResponse(List.of(full, full))), 0))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("continues after 4096 entries");
  }

  private Buffer encodeFrame(Message message) {
    return FrameDecoder.encodeFrame(encoder.encodeMessage(message));
  }

  private static Block createBlock(List<Entry> payload) {
    return new Block(
        0, 0, Hash.compute(), Stream.concat(Stream.of(TICK), payload.stream()).toList());
  }
}
