package org.mixvote.audit.source;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.entry.AccusationMessage;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.TrusteeEntry;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.checkpoint.ForkException;
import org.mixvote.tlog.entry.LogEntries;
import org.mixvote.tlog.tile.Tile;

/**
 * The log to read among the checkpoints of several copies. Complete copies of one election end at
 * different checkpoints, so an incomplete copy may have the largest one.
 *
 * @param warnings name each copy without a valid checkpoint, and each larger checkpoint not used
 */
public record LogSelection(TiledLog log, List<String> warnings) {
  /** One copy's checkpoint, and whether the blobs that it adds must be read before it is used. */
  public record Candidate(CertifiedCheckpoint checkpoint, boolean needsBlobCheck) {}

  static LogSelection select(BoardReader source, BoardReader.Responses<Candidate> responses)
      throws IOException {
    NavigableMap<Long, CertifiedCheckpoint> checkpoints = new TreeMap<>();
    responses.values().forEach(candidate -> addBySize(checkpoints, candidate.checkpoint()));
    long blobCheckIndex =
        responses.values().stream()
            .filter(candidate -> !candidate.needsBlobCheck())
            .mapToLong(candidate -> candidate.checkpoint().getSize())
            .max()
            .orElse(Long.MAX_VALUE);
    List<String> warnings = new ArrayList<>();
    responses
        .failures()
        .forEach(failure -> warnings.add("no checkpoint from a source: " + failure.getMessage()));
    while (true) {
      CertifiedCheckpoint newest = checkpoints.pollLastEntry().getValue();
      try {
        TiledLog log = TiledLog.open(source, newest);
        for (CertifiedCheckpoint earlier : checkpoints.values()) {
          log.requirePrefix(earlier);
        }
        if (!checkpoints.isEmpty()) {
          readTail(source, log, checkpoints.firstKey());
        }
        if (newest.getSize() > blobCheckIndex) {
          log.scanEntries(blobCheckIndex, entries -> requireBlobs(source, entries));
        }
        return new LogSelection(log, List.copyOf(warnings));
      } catch (IOException failure) {
        if (checkpoints.isEmpty() || failure instanceof InterruptedIOException) {
          throw failure;
        }
        warnings.add(
            "the checkpoint of %s entries with the root %s is not used, because no source has its files: %s"
                .formatted(newest.getSize(), newest.getRoot(), failure.getMessage()));
        if (newest.getSize() > blobCheckIndex) {
          warnings.add(
              "keep the log-only backup of %s entries: the archive lacks its last ones"
                  .formatted(newest.getSize()));
        }
      }
    }
  }

  /** Returns the warnings as clauses that continue a sentence. */
  public String formatWarnings() {
    return String.join("", warnings.stream().map(warning -> "; " + warning).toList());
  }

  /** Throws {@link ForkException} if {@code bySize} has another root for the same size. */
  static void addBySize(
      NavigableMap<Long, CertifiedCheckpoint> bySize, CertifiedCheckpoint checkpoint) {
    CertifiedCheckpoint other = bySize.putIfAbsent(checkpoint.getSize(), checkpoint);
    if (other != null && !other.getRoot().equals(checkpoint.getRoot())) {
      throw new ForkException(other, checkpoint);
    }
  }

  /**
   * Retains what {@code log} may add to a finished log of {@code earlierSize}: the entries after
   * the last ballot, and the blobs of accusations, which are the only blobs logged after the
   * outcome.
   */
  private static void readTail(BoardReader source, TiledLog log, long earlierSize)
      throws IOException {
    long logSize = log.getCheckpoint().getSize();
    for (long index = Tile.countTiles(0, logSize) - 1;
        index >= earlierSize / Tile.FULL_WIDTH;
        index--) {
      Tile tile = Tile.of(0, index, logSize);
      List<byte[]> entries = log.retainBundle(tile);
      int skippedCount = Math.clamp(earlierSize - tile.getStartIndex(), 0, entries.size());
      for (byte[] entry : entries.subList(skippedCount, entries.size()).reversed()) {
        if (BallotEntry.isBallot(entry)) {
          return;
        }
        for (StoredBlob blob : listBlobs(entry, AccusationMessage.class)) {
          source.retainBlob(blob.reference());
        }
      }
    }
  }

  private static void requireBlobs(BoardReader source, List<byte[]> entries) throws IOException {
    for (byte[] entry : entries) {
      for (StoredBlob stored : listBlobs(entry, TrusteeMessage.class)) {
        Blob blob = source.openBlob(stored.reference());
        for (int index = 0; index < stored.reference().getChunkCount(); index++) {
          var _ = blob.readChunk(index);
        }
      }
    }
  }

  private static List<StoredBlob> listBlobs(byte[] entry, Class<? extends TrusteeMessage> type) {
    try {
      return LogEntries.getType(entry) >= LogEntries.FIRST_APPLICATION_TYPE
              && !BallotEntry.isBallot(entry)
              && ElectionEntry.fromEntry(entry) instanceof TrusteeEntry trusteeEntry
              && type.isInstance(trusteeEntry.message())
          ? trusteeEntry.message().getBlobs()
          : List.of();
    } catch (MalformedDataException _) {
      // The replay of the log names this entry.
      return List.of();
    }
  }
}
