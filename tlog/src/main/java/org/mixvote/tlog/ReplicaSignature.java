package org.mixvote.tlog;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.MalformedDataException;
import org.mixvote.tlog.key.Signature;

/** A signature attributed to one replica of a {@link LogIdentity}. */
public record ReplicaSignature(int replicaIndex, Signature signature) {
  public ReplicaSignature {
    if (replicaIndex < 0 || replicaIndex >= LogIdentity.MAXIMUM_REPLICA_COUNT) {
      throw new MalformedDataException("replica index " + replicaIndex + " is out of range");
    }
  }

  /** Returns {@code signatures} in their canonical order, by ascending replica index. */
  public static List<ReplicaSignature> sort(Collection<ReplicaSignature> signatures) {
    return signatures.stream()
        .sorted(Comparator.comparingInt(ReplicaSignature::replicaIndex))
        .toList();
  }

  /** Returns whether the replica indexes of {@code signatures} are strictly ascending. */
  public static boolean isCanonicalOrder(List<ReplicaSignature> signatures) {
    for (int index = 1; index < signatures.size(); index++) {
      if (signatures.get(index - 1).replicaIndex >= signatures.get(index).replicaIndex) {
        return false;
      }
    }
    return true;
  }

  public static void encodeList(ByteWriter writer, List<ReplicaSignature> signatures) {
    writer.writeList(signatures, (output, element) -> element.encode(output));
  }

  /** Decodes a list with strictly ascending replica indexes. */
  public static List<ReplicaSignature> decodeList(ByteReader reader) {
    List<ReplicaSignature> signatures =
        reader.readList(LogIdentity.MAXIMUM_REPLICA_COUNT, ReplicaSignature::decode);
    if (!isCanonicalOrder(signatures)) {
      throw new MalformedDataException(
          "the signers' replica indexes are not distinct and ascending");
    }
    return signatures;
  }

  public static ReplicaSignature decode(ByteReader reader) {
    return new ReplicaSignature(reader.readUint8(), Signature.decode(reader));
  }

  public void encode(ByteWriter writer) {
    signature.encode(writer.writeUint8(replicaIndex));
  }
}
