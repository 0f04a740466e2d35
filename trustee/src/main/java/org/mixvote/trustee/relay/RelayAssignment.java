package org.mixvote.trustee.relay;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;

/**
 * A holder's choices for the transfer of its shuffle. All trustees follow them, so an excluded
 * relay costs no fallback requests.
 *
 * @param inputHash the list that the holder has shuffled
 * @param excludedRelays trustees that receive the blobs but have no stripe
 * @param successor the mixer that waits for the proof, and takes most of it from the holder
 */
public record RelayAssignment(
    Hash inputHash, List<TrusteeId> excludedRelays, Optional<TrusteeId> successor) {
  private static final int MAXIMUM_EXCLUDED_COUNT = 1024;

  /** Every other trustee relays. */
  public static RelayAssignment ofAllRelays(Hash inputHash) {
    return new RelayAssignment(inputHash, List.of(), Optional.empty());
  }

  /** Excludes the successor, and then as many of {@code unsuitableRelays} as is allowed. */
  static RelayAssignment create(
      Manifest manifest,
      TrusteeId holder,
      Hash inputHash,
      Optional<TrusteeId> successor,
      Stream<TrusteeId> unsuitableRelays) {
    List<TrusteeId> excluded =
        Stream.concat(successor.stream(), unsuitableRelays)
            .filter(trustee -> !trustee.equals(holder))
            .distinct()
            .limit(getExclusionLimit(manifest))
            .toList();
    return new RelayAssignment(inputHash, excluded, successor.filter(excluded::contains));
  }

  static RelayAssignment decode(ByteReader reader) {
    return new RelayAssignment(
        reader.readHash(),
        reader.readList(MAXIMUM_EXCLUDED_COUNT, TrusteeId::decode),
        reader.readOptional(TrusteeId::decode));
  }

  void encode(ByteWriter writer) {
    writer
        .writeHash(inputHash)
        .writeList(excludedRelays, (output, trustee) -> trustee.encode(output))
        .writeOptional(successor, (output, trustee) -> trustee.encode(output));
  }

  /** Keeps a holder from making a few relays send everything. */
  void requireValid(Manifest manifest) {
    if (excludedRelays.size() > getExclusionLimit(manifest)) {
      throw new MalformedDataException(
          "%s relays are excluded, expected at most %s"
              .formatted(excludedRelays.size(), getExclusionLimit(manifest)));
    }
    if (!successor.stream().allMatch(excludedRelays::contains)) {
      throw new MalformedDataException(
          "the successor " + successor.orElseThrow() + " is not among the excluded relays");
    }
  }

  private static int getExclusionLimit(Manifest manifest) {
    return (manifest.getTrustees().size() - 1) / 2;
  }
}
