package org.mixvote.node.benchmark;

import java.io.IOException;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobDescriptor;

/** Data between a prover and a verifier, whose chunks both sides hash as in a transfer. */
record PublishedBlob(Blob sent) implements Blob {
  static RecordSource publishRecords(RecordSource records) {
    Blob blob = new PublishedBlob(BlobRecords.toBlob(records));
    return BlobRecords.open(_ -> blob, blob.getReference());
  }

  @Override
  public BlobDescriptor getDescriptor() {
    return sent.getDescriptor();
  }

  @Override
  public byte[] readChunk(int chunkIndex) throws IOException {
    byte[] chunk = sent.readChunk(chunkIndex);
    if (!getDescriptor().matchesChunk(chunkIndex, chunk)) {
      throw new IOException("chunk " + chunkIndex + " changed in memory");
    }
    return chunk;
  }
}
