package org.mixvote.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mixvote.audit.source.TiledLog;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.election.json.Constraints;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.election.json.Json;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.merkle.MerkleFrontier;

/**
 * What an auditor has verified of one log; the content of a state file.
 *
 * @param checkpoint the signed note of the longest log seen, which is evidence if the board forks
 * @param verifiedEntryCount the length of the prefix whose signatures and proofs have passed
 * @param verifiedRoot the Merkle root of that prefix, which also fixes each proof's statement
 * @param verifiedProofs the hashes of the commitment and shuffle entries in it that have passed
 */
public record AuditState(
    int formatVersion,
    Hash electionId,
    @Nullable String checkpoint,
    long verifiedEntryCount,
    Hash verifiedRoot,
    List<Hash> verifiedProofs) {
  private static final int FORMAT_VERSION = 1;

  public AuditState {
    Json.requireFormatVersion(formatVersion, FORMAT_VERSION);
    Constraints.requireRange("verified_entry_count", verifiedEntryCount, 0, Long.MAX_VALUE);
    verifiedProofs = List.copyOf(verifiedProofs);
  }

  static AuditState createEmpty(Hash electionId) {
    return new AuditState(
        FORMAT_VERSION, electionId, null, 0, new MerkleFrontier().computeRoot(), List.of());
  }

  /**
   * Reads {@code file}, or creates it, so that an unwritable path fails before any work is done.
   */
  public static AuditState openFile(Path file, Hash electionId) throws IOException {
    if (!Files.exists(file)) {
      createEmpty(electionId).writeFile(file);
    }
    AuditState state = DocumentFiles.readJson(file, AuditState.class, "the state file of an audit");
    if (!state.electionId.equals(electionId)) {
      throw new VerificationException(
          "audit.state",
          "%s belongs to the election %s, expected %s"
              .formatted(file, state.electionId, electionId));
    }
    return state;
  }

  /** Returns the state after the first {@code entryCount} entries of {@code log} have passed. */
  AuditState withPrefix(TiledLog log, LogIdentity identity, long entryCount) throws IOException {
    String note = new String(log.getCheckpoint().toNote(identity), UTF_8);
    return new AuditState(
        formatVersion, electionId, note, entryCount, log.computeRoot(entryCount), verifiedProofs);
  }

  AuditState withProofs(List<Hash> entryHashes) {
    return new AuditState(
        formatVersion, electionId, checkpoint, verifiedEntryCount, verifiedRoot, entryHashes);
  }

  /** Returns the longest checkpoint seen, with verified signatures. */
  Optional<CertifiedCheckpoint> findCheckpoint(LogIdentity identity) {
    if (checkpoint == null) {
      return Optional.empty();
    }
    CertifiedCheckpoint earlier =
        CertifiedCheckpoint.parseNote(identity, checkpoint.getBytes(UTF_8));
    earlier.verify(identity);
    return Optional.of(earlier);
  }

  /** Requires that {@code log} starts with everything that this state has seen. */
  void requirePrefixOf(TiledLog log, LogIdentity identity) throws IOException {
    long logSize = log.getCheckpoint().getSize();
    Optional<CertifiedCheckpoint> earlier = findCheckpoint(identity);
    if (earlier.isPresent()) {
      log.requirePrefix(earlier.get());
    }
    if (verifiedEntryCount > logSize || !log.computeRoot(verifiedEntryCount).equals(verifiedRoot)) {
      throw new VerificationException(
          "audit.state",
          "the state file's verified_root %s is not the root of the first %s entries"
              .formatted(verifiedRoot, verifiedEntryCount));
    }
  }

  void writeFile(Path file) throws IOException {
    try {
      DurableFiles.replaceSecretFile(file, output -> output.write(Json.encodePretty(this)));
    } catch (FileSystemException exception) {
      throw new IOException(
          "cannot write the state file %s: %s".formatted(file, exception), exception);
    }
  }
}
