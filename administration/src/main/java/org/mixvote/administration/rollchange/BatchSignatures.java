package org.mixvote.administration.rollchange;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.mixvote.administration.input.Contributions;
import org.mixvote.administration.registrar.Registrar;
import org.mixvote.administration.registrar.RegistrarDirectory;
import org.mixvote.administration.registrar.ReissueHistory;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.ReissueEntry;
import org.mixvote.election.entry.RevocationEntry;
import org.mixvote.election.entry.RevocationReason;
import org.mixvote.election.entry.RollChangeEntry;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Roll;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Point;
import org.mixvote.tlog.key.Signature;

/**
 * The file in which one registrar signs a batch of changes, without a board. It holds a partial
 * entry for each change, with only this registrar's contribution, and names nobody.
 */
public final class BatchSignatures {
  private static final byte[] LABEL = ByteWriter.withLabel("mixvote/v1/roll-changes").toBytes();
  private static final int MAXIMUM_PARTIAL_ENTRY_BYTE_COUNT = 256;
  private static final int MAXIMUM_BYTE_COUNT =
      ChangeList.MAXIMUM_ROW_COUNT * MAXIMUM_PARTIAL_ENTRY_BYTE_COUNT;

  /**
   * A change that some registrar has signed.
   *
   * @param entry present if every registrar has signed the same change of the same key
   */
  public record SignedChange(int rollIndex, ChangeKind kind, Optional<RollChangeEntry> entry) {}

  private BatchSignatures() {}

  /** Throws unless {@code signer} can sign {@code changes} for this manifest and roll. */
  public static void requireSignable(
      SortedMap<Integer, ChangeKind> changes,
      Manifest manifest,
      Roll roll,
      RegistrarDirectory signer)
      throws IOException {
    signer.requireManifest(manifest);
    if (!roll.getReference().equals(manifest.getRollReference())) {
      throw new VerificationException(
          "roll.hash",
          "the roll has the hash %s, but the manifest names %s"
              .formatted(roll.getReference().id(), manifest.getRollReference().id()));
    }
    if (!manifest.getRules().allowsRevocations()
        && changes.values().stream().anyMatch(kind -> kind != ChangeKind.REISSUE)) {
      throw new VerificationException(
          "revocation.unsupported",
          "revocations need manifest version 4; in this election, a list can only have reissues");
    }
  }

  /** Signs each change for the key of the voter's latest letter, and creates {@code file}. */
  public static void writeFile(
      Path file,
      SortedMap<Integer, ChangeKind> changes,
      Manifest manifest,
      Roll roll,
      RegistrarDirectory signer)
      throws IOException {
    requireSignable(changes, manifest, roll, signer);
    List<Integer> rollIndexes = List.copyOf(changes.keySet());
    Map<Integer, Point> reissuedKeys = new HashMap<>();
    for (int rollIndex : rollIndexes) {
      ReissueHistory.Replacement latest =
          signer.getReissueHistory().readHistory(rollIndex).latest();
      if (latest != null) {
        reissuedKeys.put(rollIndex, latest.newKey());
      }
    }
    List<RollChangeEntry> entries =
        Parallelism.mapIndexes(
            rollIndexes.size(),
            index -> {
              int rollIndex = rollIndexes.get(index);
              Point key = reissuedKeys.get(rollIndex);
              return signChange(
                  manifest,
                  signer,
                  rollIndex,
                  key == null ? Point.decode(roll.getKeyBytes(rollIndex)) : key,
                  requireNonNull(changes.get(rollIndex)));
            });
    Map<Integer, Point> replacedKeys = new TreeMap<>();
    for (RollChangeEntry entry : entries) {
      if (entry instanceof ReissueEntry reissue) {
        replacedKeys.put(reissue.rollIndex(), reissue.replacedKey());
      }
    }
    signer.getReissueHistory().recordSignatures(replacedKeys);
    byte[] content =
        new ByteWriter()
            .writeList(entries, (writer, entry) -> writer.writeSizedBytes(entry.toEntry()))
            .toBytes();
    ByteWriter writer =
        new ByteWriter()
            .writeBytes(LABEL)
            .writeHash(manifest.getElectionId())
            .writeUint16(signer.getRegistrar().getIndex());
    signer.getKey().getSigningKey().sign(buildSignedMessage(manifest, content)).encode(writer);
    DurableFiles.createFile(file, writer.writeBytes(content).toBytes());
  }

  /** Combines every registrar's file, given in any order, in ascending order of roll index. */
  public static List<SignedChange> combineFiles(Manifest manifest, List<Path> files)
      throws IOException {
    Contributions<List<RollChangeEntry>> contributions =
        new Contributions<>("signature", manifest.getRegistrars());
    for (Path file : files) {
      contributions.readFile(
          file, MAXIMUM_BYTE_COUNT, bytes -> decodeFile(manifest, contributions, bytes));
    }
    SortedMap<Integer, List<RollChangeEntry>> partsByRollIndex = new TreeMap<>();
    for (List<RollChangeEntry> entries : contributions.requireAll()) {
      entries.forEach(
          entry ->
              partsByRollIndex
                  .computeIfAbsent(entry.rollIndex(), _ -> new ArrayList<>())
                  .add(entry));
    }
    List<SignedChange> changes = new ArrayList<>();
    partsByRollIndex.forEach(
        (rollIndex, parts) -> {
          Optional<RollChangeEntry> entry = combineParts(parts, manifest.getRegistrars().size());
          parts.stream()
              .map(ChangeKind::of)
              .distinct()
              .forEach(kind -> changes.add(new SignedChange(rollIndex, kind, entry)));
        });
    return changes;
  }

  private static RollChangeEntry signChange(
      Manifest manifest, RegistrarDirectory signer, int rollIndex, Point key, ChangeKind kind) {
    Optional<RevocationReason> reason = kind.findRevocationReason();
    Registrar registrar = signer.getRegistrar();
    return reason.isEmpty()
        ? new ReissueEntry(rollIndex, key, List.of(registrar.signReissue(manifest, rollIndex, key)))
        : new RevocationEntry(
            rollIndex,
            key,
            reason.get(),
            List.of(registrar.signRevocation(manifest, rollIndex, key, reason.get())));
  }

  private static Optional<RollChangeEntry> combineParts(
      List<RollChangeEntry> parts, int registrarCount) {
    RollChangeEntry first = parts.getFirst();
    if (parts.size() != registrarCount
        || parts.stream()
            .anyMatch(
                part ->
                    ChangeKind.of(part) != ChangeKind.of(first)
                        || !getCurrentKey(part).equals(getCurrentKey(first)))) {
      return Optional.empty();
    }
    return Optional.of(
        switch (first) {
          case ReissueEntry reissue ->
              new ReissueEntry(
                  reissue.rollIndex(),
                  reissue.replacedKey(),
                  parts.stream().flatMap(part -> ((ReissueEntry) part).parts().stream()).toList());
          case RevocationEntry revocation ->
              new RevocationEntry(
                  revocation.rollIndex(),
                  revocation.revokedKey(),
                  revocation.reason(),
                  parts.stream()
                      .flatMap(part -> ((RevocationEntry) part).signatures().stream())
                      .toList());
        });
  }

  private static Point getCurrentKey(RollChangeEntry entry) {
    return switch (entry) {
      case ReissueEntry reissue -> reissue.replacedKey();
      case RevocationEntry revocation -> revocation.revokedKey();
    };
  }

  private static Map.Entry<Integer, List<RollChangeEntry>> decodeFile(
      Manifest manifest, Contributions<?> contributions, byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    int signerIndex = contributions.readHeader(reader, LABEL, manifest.getElectionId(), "roll");
    Signature signature = Signature.decode(reader);
    byte[] content = reader.readBytes(reader.getRemainingByteCount());
    if (!contributions
        .getSigner(signerIndex)
        .signingKey()
        .isValidSignature(buildSignedMessage(manifest, content), signature)) {
      throw new MalformedDataException("is damaged: its registrar's signature is invalid");
    }
    List<byte[]> encodings =
        ByteReader.decodeFully(
            content,
            input ->
                input.readList(
                    ChangeList.MAXIMUM_ROW_COUNT,
                    element -> element.readSizedBytes(MAXIMUM_PARTIAL_ENTRY_BYTE_COUNT)));
    return Map.entry(
        signerIndex,
        Parallelism.mapIndexes(encodings.size(), index -> decodeChange(encodings.get(index))));
  }

  static RollChangeEntry decodeChange(byte[] entry) {
    if (ElectionEntry.fromEntry(entry) instanceof RollChangeEntry change) {
      return change;
    }
    throw new MalformedDataException("has an entry that is neither a reissue nor a revocation");
  }

  private static byte[] buildSignedMessage(Manifest manifest, byte[] content) {
    return new ByteWriter()
        .writeBytes(LABEL)
        .writeHash(manifest.getElectionId())
        .writeHash(Hash.compute(content))
        .toBytes();
  }
}
