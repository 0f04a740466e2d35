package org.mixvote.board.message;

import java.util.List;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.MalformedDataException;

/** Consecutive decided blocks with their commit certificates. */
public record BlockResponse(List<CertifiedBlock> blocks) implements Message {
  public static final int MAXIMUM_BLOCK_COUNT = 128;

  /** A response ends with the block that reaches this count. */
  public static final int TARGET_ENTRY_COUNT = 4096;

  public static final int MAXIMUM_ENTRY_COUNT =
      TARGET_ENTRY_COUNT - 1 + EntryBatch.MAXIMUM_ENTRY_COUNT;

  public BlockResponse {
    blocks = List.copyOf(blocks);
  }

  static BlockResponse decode(ByteReader reader) {
    EntryBatch batch = new EntryBatch(TARGET_ENTRY_COUNT);
    return new BlockResponse(
        reader.readList(MAXIMUM_BLOCK_COUNT, input -> decodeBlock(input, batch)));
  }

  private static CertifiedBlock decodeBlock(ByteReader reader, EntryBatch earlierEntries) {
    if (!earlierEntries.hasCapacity()) {
      throw new MalformedDataException(
          "a block response continues after %s entries or %s bytes"
              .formatted(TARGET_ENTRY_COUNT, EntryBatch.MAXIMUM_BYTE_COUNT));
    }
    CertifiedBlock decided = CertifiedBlock.decode(reader);
    decided.block().getEntries().forEach(earlierEntries::add);
    return decided;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeList(blocks, (output, block) -> block.encode(output));
  }
}
