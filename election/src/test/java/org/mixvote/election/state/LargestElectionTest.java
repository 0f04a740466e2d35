package org.mixvote.election.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Roll;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.testing.TestElection;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.MemoryBlob;

class LargestElectionTest {
  @Test
  void everyBlobOfAFullTurnoutHasAValidDescriptor() {
    int size = Roll.MAXIMUM_SIZE;
    List<BlobShape> shapes = new ArrayList<>(BlobShape.ofCommitment(size));
    shapes.addAll(BlobShape.ofShards(List.of(new IndexRange(0, size))));
    for (RuleSettings settings :
        List.of(
            TestElection.VERSION_4_RULE_SETTINGS,
            TestElection.VERSION_4_COMMITMENT_RULE_SETTINGS)) {
      Manifest manifest =
          new TestElection(1, 1, 10).createBuilder().setRuleSettings(settings).build();
      shapes.addAll(BlobShape.ofShuffle(manifest, size));
    }

    for (BlobShape shape : shapes) {
      // Only the dimensions matter, so each chunk is empty.
      BlobReference reference =
          MemoryBlob.computeReference(
              shape.recordSize(), shape.recordCount(), (_, _) -> new byte[0]);
      assertThat(reference.getByteCount())
          .isEqualTo((long) shape.recordSize() * shape.recordCount());
      assertThat(64 + 32 * BlobDescriptor.countChunks(shape.recordSize(), shape.recordCount()))
          .isLessThanOrEqualTo(BlobDescriptor.MAXIMUM_BYTE_COUNT);
    }
  }
}
