package org.mixvote.administration.draft;

import java.io.IOException;
import java.nio.file.Path;
import org.mixvote.administration.voters.AssignmentKey;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.election.json.Constraints;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.election.json.Json;
import org.mixvote.election.participant.KeyFile;

/** The public file that officials send to the registrars. Its key never reaches the board. */
public record DraftFile(
    int formatVersion, ElectionDraft election, AssignmentKey.Encrypted assignmentKey) {
  private static final int FORMAT_VERSION = 1;

  public DraftFile {
    Json.requireFormatVersion(formatVersion, FORMAT_VERSION);
    SafetyRules.requireSafe(election);
    int registrarCount = election.participants().registrars().size();
    Constraints.requireRange(
        "ciphertext count of assignment_key",
        assignmentKey.ciphertexts().size(),
        registrarCount,
        registrarCount);
  }

  public static DraftFile create(ElectionDraft election) {
    return new DraftFile(
        FORMAT_VERSION,
        election,
        AssignmentKey.generateEncrypted(election.participants().registrars()));
  }

  public static DraftFile read(Path file) throws IOException {
    return DocumentFiles.readDocument(
        file,
        "a draft from 'election draft'",
        DocumentFiles.MAXIMUM_DERIVED_BYTE_COUNT,
        bytes -> Json.decode(bytes, DraftFile.class));
  }

  public void write(Path file) throws IOException {
    DurableFiles.createFile(file, Json.encodePretty(this));
  }

  public Hash computeHash() {
    return Hash.compute(Json.encode(this));
  }

  public AssignmentKey decryptAssignmentKey(KeyFile registrarKey) {
    return assignmentKey.decryptKey(
        election.nonce(),
        election.requireRegistrarIndex(registrarKey),
        registrarKey,
        /* foldsSpelling= */ election.formatVersion() > 1);
  }
}
