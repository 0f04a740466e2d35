package org.mixvote.trustee.relay;

import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.tlog.blob.BlobDescriptor;

/** The request with which a holder starts the transfer of one blob. */
public record BlobAnnouncement(RelayAssignment assignment, BlobDescriptor descriptor) {
  /** The largest descriptor leaves room for the largest assignment. */
  static final int MAXIMUM_BYTE_COUNT = BlobDescriptor.MAXIMUM_BYTE_COUNT;

  static BlobAnnouncement fromBytes(byte[] bytes) {
    return ByteReader.decodeFully(
        bytes,
        reader ->
            new BlobAnnouncement(
                RelayAssignment.decode(reader),
                BlobDescriptor.fromBytes(reader.readSizedBytes(MAXIMUM_BYTE_COUNT))));
  }

  public byte[] toBytes() {
    ByteWriter writer = new ByteWriter();
    assignment.encode(writer);
    return writer.writeSizedBytes(descriptor.toBytes()).toBytes();
  }
}
