package org.mixvote.administration.registrar;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import org.mixvote.administration.draft.DraftFile;
import org.mixvote.administration.draft.ElectionDraft;
import org.mixvote.administration.output.PrivateFiles;
import org.mixvote.administration.voters.Assignment;
import org.mixvote.administration.voters.AssignmentKey;
import org.mixvote.administration.voters.ImportSummary;
import org.mixvote.administration.voters.VoterList;
import org.mixvote.administration.voters.VoterStore;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.KeyFile;

/**
 * A registrar's owner-only data for one election: the draft, the numbered voters and the hash of
 * the roll that it signed. It holds no code, and repeating the steps rebuilds it.
 */
public final class RegistrarDirectory {
  /** Ends the message of an import that fails. */
  public static final String REBUILD_ADVICE =
      ". To rebuild the directory of an issued roll, pass its parts with --roll-part";

  private static final String DRAFT_FILE_NAME = "draft.json";
  private static final String VOTERS_FILE_NAME = "voters.bin";
  private static final String SIGNED_ROLL_FILE_NAME = "signed-roll.json";
  private static final String REISSUES_DIRECTORY_NAME = "reissues";
  private static final int FORMAT_VERSION = 1;

  private record SignedRollRecord(int formatVersion, Hash rollHash, Hash assignmentHash) {
    SignedRollRecord {
      Json.requireFormatVersion(formatVersion, FORMAT_VERSION);
    }
  }

  private final Path directory;
  private final KeyFile key;
  private final DraftFile draft;
  private final VoterStore voters;
  private final Assignment assignment;
  private final Hash assignmentHash;
  private final Registrar registrar;
  private final ReissueHistory reissueHistory;

  public RegistrarDirectory(Path directory, KeyFile key) throws IOException {
    this.directory = directory;
    this.key = key;
    draft = readDraft(directory);
    voters = openVoters(directory);
    assignment = voters.readAssignment();
    assignmentHash = assignment.computeHash();
    registrar = new Registrar(draft.election(), key, assignmentHash);
    reissueHistory = openReissueHistory(directory);
  }

  /**
   * Creates {@code directory} from a voter list. If {@code summaryCheck} throws, only the report
   * remains.
   *
   * @param issued the assignment of an issued roll, if its directory is being rebuilt
   */
  public static ImportSummary importVoters(
      Path directory,
      DraftFile draft,
      KeyFile key,
      VoterList list,
      Optional<Assignment> issued,
      Path reportFile,
      Consumer<ImportSummary> summaryCheck)
      throws IOException {
    AssignmentKey assignmentKey = draft.decryptAssignmentKey(key);
    PrivateFiles.createDirectory(directory);
    Path votersFile = directory.resolve(VOTERS_FILE_NAME);
    try {
      ImportSummary summary = list.importRows(assignmentKey, issued, reportFile, votersFile);
      summaryCheck.accept(summary);
      if (summary.acceptedCount() != draft.election().rollSize()) {
        throw new MalformedDataException(
            "%s: has %s accepted voters, but the draft's roll_size is %s%s"
                .formatted(
                    list.file(),
                    summary.acceptedCount(),
                    draft.election().rollSize(),
                    issued.isPresent()
                        ? "; the list lacks voters of the roll parts, or has other names or conflicting rows for them"
                        : REBUILD_ADVICE));
      }
      draft.write(directory.resolve(DRAFT_FILE_NAME));
      return summary;
    } catch (IOException | RuntimeException failure) {
      Files.deleteIfExists(votersFile);
      Files.delete(directory);
      throw failure;
    }
  }

  /** Opens the voters, which needs no key. */
  public static VoterStore openVoters(Path directory) throws IOException {
    return new VoterStore(
        directory.resolve(VOTERS_FILE_NAME), readDraft(directory).election().rollSize());
  }

  public static ReissueHistory openReissueHistory(Path directory) {
    return new ReissueHistory(directory.resolve(REISSUES_DIRECTORY_NAME));
  }

  public DraftFile getDraft() {
    return draft;
  }

  public VoterStore getVoters() {
    return voters;
  }

  public ReissueHistory getReissueHistory() {
    return reissueHistory;
  }

  public Registrar getRegistrar() {
    return registrar;
  }

  public KeyFile getKey() {
    return key;
  }

  public Hash getAssignmentHash() {
    return assignmentHash;
  }

  /**
   * Requires that {@code manifest} is this draft with the roll that was signed for these voters.
   */
  public void requireManifest(Manifest manifest) throws IOException {
    requireManifest(directory, draft, assignmentHash, manifest);
  }

  /** Like {@link #requireManifest(Manifest)}, without a key. */
  public static void requireManifest(Path directory, Manifest manifest) throws IOException {
    requireManifest(
        directory,
        readDraft(directory),
        openVoters(directory).readAssignment().computeHash(),
        manifest);
  }

  private static void requireManifest(
      Path directory, DraftFile draft, Hash assignmentHash, Manifest manifest) throws IOException {
    if (!ElectionDraft.from(manifest).equals(draft.election())) {
      throw new VerificationException(
          "registrar.manifest",
          "the settings of %s differ from the draft in %s".formatted(manifest, directory));
    }
    Path file = directory.resolve(SIGNED_ROLL_FILE_NAME);
    SignedRollRecord expected =
        new SignedRollRecord(FORMAT_VERSION, manifest.getRollReference().id(), assignmentHash);
    if (!Files.exists(file)
        || !expected.equals(
            DocumentFiles.readDocument(
                file, bytes -> Json.decode(bytes, SignedRollRecord.class)))) {
      throw new VerificationException(
          "registrar.roll",
          "the roll of %s was not signed for the voters in %s; run 'registrar sign' with all roll parts"
              .formatted(manifest, directory));
    }
  }

  Assignment getAssignment() {
    return assignment;
  }

  void recordSignedRoll(Hash rollHash) throws IOException {
    DurableFiles.writeFile(
        directory.resolve(SIGNED_ROLL_FILE_NAME),
        Json.encodePretty(new SignedRollRecord(FORMAT_VERSION, rollHash, assignmentHash)));
  }

  private static DraftFile readDraft(Path directory) throws IOException {
    Path file = directory.resolve(DRAFT_FILE_NAME);
    if (Files.notExists(file)) {
      throw new NoSuchFileException(
          directory.toString(), null, "has no imported voters; run 'registrar import' first");
    }
    return DraftFile.read(file);
  }
}
