package org.mixvote.administration.participation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.mixvote.administration.input.Contributions;
import org.mixvote.administration.registrar.RegistrarDirectory;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.ProgressListener;
import org.mixvote.common.VerificationException;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.key.Signature;

/** A {@link ParticipationList} that every registrar has signed. */
public final class SignedParticipation {
  private static final String LABEL = "mixvote/v1/participation-signature";

  private final Path listFile;
  private final Hash electionId;
  private final Hash listHash;

  private SignedParticipation(Path listFile, Hash electionId, Hash listHash) {
    this.listFile = listFile;
    this.electionId = electionId;
    this.listHash = listHash;
  }

  /**
   * Creates one registrar's list and signature, and returns the list's hash. A registrar signs only
   * a list that it has computed itself.
   *
   * @param ballotIndexes from {@link OnlineBallots}
   */
  public static Hash exportList(
      RegistrarDirectory directory,
      Manifest manifest,
      BitSet ballotIndexes,
      Path listFile,
      Path signatureFile,
      ProgressListener progress)
      throws IOException {
    directory.requireManifest(manifest);
    Hash electionId = manifest.getElectionId();
    Hash listHash =
        ParticipationList.writeFile(
            listFile, electionId, directory.getVoters(), ballotIndexes, progress);
    ByteWriter writer = encodeStatement(electionId, directory.getRegistrar().getIndex(), listHash);
    directory.getKey().getSigningKey().sign(writer.toBytes()).encode(writer);
    try {
      DurableFiles.createFile(signatureFile, writer.toBytes());
    } catch (IOException failure) {
      Files.delete(listFile);
      throw failure;
    }
    return listHash;
  }

  /** Requires one valid signature of each registrar on exactly the bytes of {@code listFile}. */
  public static SignedParticipation verifyFiles(
      Manifest manifest, Path listFile, List<Path> signatureFiles) throws IOException {
    Hash electionId = manifest.getElectionId();
    Contributions<Hash> signatures =
        new Contributions<>("participation signature", manifest.getRegistrars());
    signatures.readSignatureFiles(
        signatureFiles, reader -> verifySignature(reader, signatures, electionId));
    List<Hash> signedHashes = signatures.requireAll();
    if (signedHashes.stream().distinct().count() > 1) {
      throw new VerificationException(
          "participation.disagreement",
          "the registrars signed different lists: %s. Compare their files"
              .formatted(
                  IntStream.range(0, signedHashes.size())
                      .mapToObj(
                          index ->
                              signatures.getSigner(index).name() + " " + signedHashes.get(index))
                      .collect(Collectors.joining(", "))));
    }
    Hash listHash = ParticipationList.hashFile(listFile);
    if (!listHash.equals(signedHashes.getFirst())) {
      throw new VerificationException(
          "participation.hash",
          "%s has the SHA-256 hash %s, but the registrars signed %s. Use a registrar's file unchanged: saving it from a spreadsheet or an editor alters it"
              .formatted(listFile, listHash, signedHashes.getFirst()));
    }
    return new SignedParticipation(listFile, electionId, listHash);
  }

  public Hash getListHash() {
    return listHash;
  }

  void readRows(ProgressListener progress, BiConsumer<String, Participation> consumer)
      throws IOException {
    ParticipationList.readRows(listFile, electionId, progress, consumer);
  }

  private static Map.Entry<Integer, Hash> verifySignature(
      ByteReader reader, Contributions<Hash> signatures, Hash electionId) {
    int index =
        signatures.readHeader(
            reader, ByteWriter.withLabel(LABEL).toBytes(), electionId, "manifest");
    Hash listHash = reader.readHash();
    signatures
        .getSigner(index)
        .signingKey()
        .verify(
            "participation.signature",
            encodeStatement(electionId, index, listHash).toBytes(),
            Signature.decode(reader));
    return Map.entry(index, listHash);
  }

  private static ByteWriter encodeStatement(Hash electionId, int registrarIndex, Hash listHash) {
    return ByteWriter.withLabel(LABEL)
        .writeHash(electionId)
        .writeUint16(registrarIndex)
        .writeHash(listHash);
  }
}
