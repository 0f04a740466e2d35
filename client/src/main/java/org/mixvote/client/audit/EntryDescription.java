package org.mixvote.client.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.mixvote.audit.source.BoardReader;
import org.mixvote.audit.source.TiledLog;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.entry.AccusationMessage;
import org.mixvote.election.entry.CancellationEntry;
import org.mixvote.election.entry.ComplaintMessage;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.EmbargoExtensionEntry;
import org.mixvote.election.entry.EntryHeader;
import org.mixvote.election.entry.PlaintextsMessage;
import org.mixvote.election.entry.ReissueEntry;
import org.mixvote.election.entry.RescheduleEntry;
import org.mixvote.election.entry.ResultMessage;
import org.mixvote.election.entry.RevocationEntry;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.entry.TrusteeEntry;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.entry.VerdictMessage;
import org.mixvote.election.json.Constraints;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.tlog.entry.LogEntries;
import org.mixvote.tlog.entry.Tick;
import org.mixvote.tlog.tile.Tile;

/**
 * One entry of a certified log, which need not be valid.
 *
 * @param boardTime the time of the last well-formed tick up to the entry, if there is one
 * @param fields the main fields of the entry, or {@code malformed} with the reason
 * @param proof the entry's bytes, its inclusion proof and the checkpoint, as in a receipt
 */
public record EntryDescription(
    long logIndex,
    String entryType,
    String author,
    @Nullable String boardTime,
    String entryHash,
    SortedMap<String, Object> fields,
    String proof) {
  public static EntryDescription readEntry(BoardReader source, Hash electionId, long logIndex)
      throws IOException {
    Manifest manifest = source.readManifest(electionId);
    TiledLog log = source.openLog(manifest.getLogIdentity());
    Constraints.requireRange("the log index", logIndex, 0, log.getCheckpoint().getSize() - 1);
    Receipt receipt = log.buildReceipt(logIndex);
    EntryHeader header = EntryHeader.fromEntry(logIndex, receipt.getEntry());
    return new EntryDescription(
        logIndex,
        header.type(),
        header.author(),
        findBoardTime(log, logIndex),
        receipt.getLeafHash().toHex(),
        new TreeMap<>(decodeFields(receipt.getEntry())),
        new String(receipt.toText(manifest.getLogIdentity()), UTF_8));
  }

  private static @Nullable String findBoardTime(TiledLog log, long logIndex) throws IOException {
    List<byte[]> bundle = List.of();
    for (long index = logIndex; index >= 0; index--) {
      int offset = (int) (index % Tile.FULL_WIDTH);
      if (index == logIndex || offset == Tile.FULL_WIDTH - 1) {
        bundle = log.readBundle(Tile.of(0, index / Tile.FULL_WIDTH, log.getCheckpoint().getSize()));
      }
      try {
        return Instant.ofEpochMilli(Tick.fromEntry(bundle.get(offset)).timeMillis()).toString();
      } catch (MalformedDataException _) {
        // The entry is not a tick.
      }
    }
    return null;
  }

  private static Map<String, Object> decodeFields(byte[] bytes) {
    try {
      if (LogEntries.getType(bytes) < LogEntries.FIRST_APPLICATION_TYPE) {
        return Map.of();
      }
      return switch (ElectionEntry.fromEntry(bytes)) {
        case ReissueEntry entry -> Map.of("roll_index", entry.rollIndex());
        case RevocationEntry entry ->
            Map.of("roll_index", entry.rollIndex(), "reason", entry.reason().toString());
        case CancellationEntry entry -> Map.of("reason", entry.reason());
        case EmbargoExtensionEntry entry ->
            Map.of("embargo_time", Instant.ofEpochMilli(entry.embargoTimeMs()).toString());
        case RescheduleEntry entry ->
            Map.of(
                "opening_time",
                Instant.ofEpochMilli(entry.reschedule().openingTimeMs()).toString(),
                "closing_time",
                Instant.ofEpochMilli(entry.reschedule().closingTimeMs()).toString());
        case TrusteeEntry entry -> {
          Map<String, Object> fields = new TreeMap<>(listFields(entry.message()));
          fields.put(
              "blobs",
              entry.message().getBlobs().stream()
                  .map(blob -> blob.reference().id().toHex())
                  .toList());
          yield fields;
        }
        default -> Map.of();
      };
    } catch (MalformedDataException exception) {
      return Map.of("malformed", String.valueOf(exception.getMessage()));
    }
  }

  private static Map<String, Object> listFields(TrusteeMessage message) {
    return switch (message) {
      case ComplaintMessage complaint ->
          Map.of("dealer_index", complaint.complaint().dealerIndex());
      case ShuffleMessage shuffle ->
          Map.of("attempt", shuffle.attempt(), "input_hash", shuffle.inputHash().toHex());
      case VerdictMessage verdict ->
          Map.of(
              "subject",
              verdict.subject() + " of " + verdict.trustee(),
              "verdict",
              verdict.failedCheck().map(check -> "fails " + check).orElse("valid"));
      case PlaintextsMessage plaintexts -> Map.of("shard_index", plaintexts.shardIndex());
      case AccusationMessage accusation ->
          Map.of(
              "accused", accusation.accused().toString(), "shard_index", accusation.shardIndex());
      case ResultMessage result -> Map.of("totals", result.tally());
      default -> Map.of();
    };
  }
}
