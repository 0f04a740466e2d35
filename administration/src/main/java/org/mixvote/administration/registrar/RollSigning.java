package org.mixvote.administration.registrar;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.mixvote.administration.draft.DraftFile;
import org.mixvote.administration.voters.Assignment;
import org.mixvote.common.ByteReader;
import org.mixvote.common.Hash;
import org.mixvote.common.ProgressListener;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.credential.RollPart;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Roll;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.tlog.key.Signature;

/** The exchange of public files by which registrars agree on the voters and on the roll. */
public final class RollSigning {
  private static final int EXAMPLE_COUNT = 5;

  private RollSigning() {}

  /** Writes the registrar's public keys and its assignment's tags, for the other registrars. */
  public static void writeRollPart(
      RegistrarDirectory directory, Path partFile, ProgressListener progress) throws IOException {
    new RollPartFile(directory.getAssignment(), directory.getRegistrar().createRollPart(progress))
        .writeFile(partFile, directory.getDraft(), directory.getKey());
  }

  /** Checks all parts and assignments, writes the roll and the signature, and returns its hash. */
  public static Hash signRoll(
      RegistrarDirectory directory,
      List<Path> partFiles,
      Path rollFile,
      Path signatureFile,
      ProgressListener progress)
      throws IOException {
    Registrar.SignedRoll signed =
        directory.getRegistrar().signRoll(readAgreeingParts(directory, partFiles), progress);
    Hash rollHash = signed.roll().getReference().id();
    directory.recordSignedRoll(rollHash);
    signed.roll().write(rollFile);
    RegistrarFiles.SIGNATURES.writeFile(
        signatureFile,
        directory.getDraft(),
        directory.getKey(),
        output -> output.write(signed.signature().toBytes()));
    return rollHash;
  }

  /** Returns the assignment in the part that the registrar of {@code key} issued. */
  public static Assignment readIssuedAssignment(DraftFile draft, KeyFile key, List<Path> partFiles)
      throws IOException {
    return RollPartFile.readFiles(draft, partFiles)
        .get(draft.election().requireRegistrarIndex(key))
        .assignment();
  }

  /** The officials' step: completes the draft with the roll that every registrar signed. */
  public static Manifest buildManifest(DraftFile draft, Path rollFile, List<Path> signatureFiles)
      throws IOException {
    return draft
        .election()
        .buildManifest(
            Roll.read(rollFile),
            RegistrarFiles.SIGNATURES.readFiles(
                signatureFiles,
                draft,
                Signature.BYTE_COUNT,
                (_, _, content) ->
                    ByteReader.decodeFully(
                        content.readNBytes(Signature.BYTE_COUNT), Signature::decode)));
  }

  /** Drops each assignment once it has been compared. */
  private static List<RollPart> readAgreeingParts(
      RegistrarDirectory directory, List<Path> partFiles) throws IOException {
    List<RollPartFile> files = RollPartFile.readFiles(directory.getDraft(), partFiles);
    for (int index = 0; index < files.size(); index++) {
      requireSameAssignment(directory, files.get(index).assignment(), index);
    }
    return files.stream().map(RollPartFile::part).toList();
  }

  private static void requireSameAssignment(
      RegistrarDirectory directory, Assignment other, int registrarIndex) throws IOException {
    if (other.computeHash().equals(directory.getAssignmentHash())) {
      return;
    }
    BitSet absent = directory.getAssignment().findVotersAbsentFrom(other);
    Set<Integer> exampleIndexes =
        absent.stream().limit(EXAMPLE_COUNT).boxed().collect(Collectors.toSet());
    List<String> exampleIds = new ArrayList<>();
    directory
        .getVoters()
        .readVoters(exampleIndexes::contains, entry -> exampleIds.add(entry.voter().id()));
    throw new VerificationException(
        "roll.assignment",
        "registrar %s (%s) numbers the voters differently: its list lacks %s of your voters or has another name for them, such as the ids %s. Agree on the list, and import it again; to rebuild a directory, pass the roll parts to 'registrar import' too"
            .formatted(
                registrarIndex,
                directory
                    .getDraft()
                    .election()
                    .participants()
                    .registrars()
                    .get(registrarIndex)
                    .name(),
                absent.cardinality(),
                exampleIds));
  }
}
