package org.mixvote.election.entry;

import java.util.List;
import org.mixvote.common.ByteReader;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.math.Point;

/** Replaces the key of a credential by the sum of {@code parts}, one per registrar in order. */
public record ReissueEntry(int rollIndex, Point replacedKey, List<ReissuePart> parts)
    implements RollChangeEntry {
  public ReissueEntry {
    parts = List.copyOf(parts);
  }

  public Point computeNewKey() {
    return parts.stream().map(ReissuePart::keyPart).reduce(Point.IDENTITY, Point::add);
  }

  @Override
  public void verifyParts(Manifest manifest) {
    EntryFormat.requireAllRegistrars("reissue.signature", manifest, parts.size());
    for (int index = 0; index < parts.size(); index++) {
      parts.get(index).verify(manifest, index, rollIndex, replacedKey);
    }
  }

  @Override
  public byte[] toEntry() {
    return EntryFormat.writeHeader(EntryFormat.REISSUE)
        .writeUint32(rollIndex)
        .writeBytes(replacedKey.toBytes())
        .writeList(parts, (writer, part) -> part.encode(writer))
        .toBytes();
  }

  static ReissueEntry decode(ByteReader reader) {
    return new ReissueEntry(
        reader.readUint32(),
        Point.decode(reader),
        reader.readList(Manifest.MAXIMUM_REGISTRAR_COUNT, ReissuePart::decode));
  }
}
