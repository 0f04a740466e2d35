package org.mixvote.administration.registrar;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mixvote.administration.output.PrivateFiles;
import org.mixvote.administration.voters.NumberedVoter;
import org.mixvote.administration.voters.Voter;
import org.mixvote.common.Directories;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.ReissueEntry;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.election.json.Json;
import org.mixvote.math.Point;
import org.mixvote.tlog.checkpoint.Receipt;

/**
 * What a registrar has signed and printed for reissues, and the latest postponement that it has
 * printed. A single reissue updates its voter's file. A batch adds one file, because a durable file
 * for each of its voters would take minutes. Not thread-safe.
 */
public final class ReissueHistory {
  private static final int FORMAT_VERSION = 2;
  private static final String POSTPONEMENT_FILE_NAME = "postponement.receipt";

  /** An empty file's name holds a printed postponement's number, so no damaged byte changes it. */
  private static final String MARKER_PREFIX = "postponement-";

  private static final String BATCH_PREFIX = "batch-";
  private static final int MAXIMUM_BATCH_BYTE_COUNT = 256 << 20;

  private final Path directory;
  private @Nullable SortedMap<Integer, VoterHistory> batchHistories;

  /** What one batch adds to the histories, by roll index. */
  private record Batch(int formatVersion, Map<Integer, VoterHistory> voters) {
    Batch {
      Json.requireFormatVersion(formatVersion, FORMAT_VERSION);
    }
  }

  ReissueHistory(Path directory) {
    this.directory = directory;
  }

  /**
   * The logged reissue for which a letter was written, and the new address unless it is empty.
   *
   * @param registerAddressLines the register's address at that time; absent in version 1
   */
  public record Replacement(
      long logIndex,
      Point replacedKey,
      Point newKey,
      List<String> addressLines,
      @Nullable List<String> registerAddressLines) {
    /** Returns the register's {@code entry} at the new address, if there is one. */
    public NumberedVoter applyAddress(NumberedVoter entry) {
      Voter voter = entry.voter();
      return addressLines.isEmpty()
          ? entry
          : new NumberedVoter(
              entry.rollIndex(),
              new Voter(voter.id(), voter.name(), addressLines, voter.language()));
    }

    /** Returns whether the register has since changed to a third address. Either may be newer. */
    public boolean hasAddressConflict(Voter registered) {
      return !addressLines.isEmpty()
          && registerAddressLines != null
          && !registered.addressLines().equals(registerAddressLines)
          && !registered.addressLines().equals(addressLines);
    }
  }

  /** {@code signedKeys} are the keys whose replacement this registrar has signed. */
  public record VoterHistory(
      int formatVersion, List<Point> signedKeys, @Nullable Replacement latest) {
    public VoterHistory {
      if (formatVersion != 1) {
        Json.requireFormatVersion(formatVersion, FORMAT_VERSION);
      }
    }

    /** Returns whether a reissue was signed after the latest letter. It may be in effect. */
    public boolean hasLaterSignature() {
      return latest == null ? !signedKeys.isEmpty() : signedKeys.contains(latest.newKey());
    }

    /** Of two letters for the same reissue, this history's stays. */
    private VoterHistory mergeWith(VoterHistory other) {
      Replacement otherLatest = other.latest;
      return new VoterHistory(
          FORMAT_VERSION,
          Stream.concat(signedKeys.stream(), other.signedKeys.stream()).distinct().toList(),
          otherLatest != null && (latest == null || otherLatest.logIndex() > latest.logIndex())
              ? otherLatest
              : latest);
    }
  }

  public VoterHistory readHistory(int rollIndex) throws IOException {
    Path file = resolveFile(rollIndex);
    VoterHistory single =
        Files.notExists(file)
            ? new VoterHistory(FORMAT_VERSION, List.of(), null)
            : DocumentFiles.readDocument(file, bytes -> Json.decode(bytes, VoterHistory.class));
    VoterHistory batched = readBatchHistories().get(rollIndex);
    return batched == null ? single : single.mergeWith(batched);
  }

  /** Returns the register's {@code entry} at the address that an earlier letter was given. */
  public NumberedVoter applyAddress(NumberedVoter entry) throws IOException {
    Replacement latest = readHistory(entry.rollIndex()).latest();
    return latest == null ? entry : latest.applyAddress(entry);
  }

  /** Returns the voters that have a history, in order. */
  public List<Integer> listRollIndexes() throws IOException {
    return Stream.concat(
            listFileNumbers("(\\d{1,8})\\.json").stream(), readBatchHistories().keySet().stream())
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns group 1 of each file name that matches {@code expression}, in ascending order. */
  private List<Integer> listFileNumbers(String expression) throws IOException {
    if (Files.notExists(directory)) {
      return List.of();
    }
    Pattern pattern = Pattern.compile(expression);
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> pattern.matcher(String.valueOf(file.getFileName())))
          .filter(Matcher::matches)
          .map(name -> Integer.parseInt(name.group(1)))
          .sorted()
          .toList();
    }
  }

  public void recordSignature(int rollIndex, Point replacedKey) throws IOException {
    VoterHistory history = readHistory(rollIndex);
    writeHistory(
        rollIndex,
        Stream.concat(history.signedKeys().stream(), Stream.of(replacedKey)).distinct().toList(),
        history.latest());
  }

  public void recordLetter(int rollIndex, Replacement replacement) throws IOException {
    writeHistory(rollIndex, readHistory(rollIndex).signedKeys(), replacement);
  }

  /** Records the signatures of a batch, given the replaced keys by roll index. */
  public void recordSignatures(Map<Integer, Point> replacedKeys) throws IOException {
    SortedMap<Integer, VoterHistory> voters = new TreeMap<>();
    replacedKeys.forEach(
        (rollIndex, key) ->
            voters.put(rollIndex, new VoterHistory(FORMAT_VERSION, List.of(key), null)));
    writeBatch(voters);
  }

  /**
   * Records the letters for the verified receipts of a batch's reissues, at the addresses of the
   * earlier letters. Returns their roll indexes, without those that a later reissue has superseded.
   */
  public BitSet recordLetters(List<Receipt> receipts) throws IOException {
    SortedMap<Integer, VoterHistory> voters = new TreeMap<>();
    BitSet rollIndexes = new BitSet();
    for (Receipt receipt : receipts) {
      ReissueEntry entry = (ReissueEntry) ElectionEntry.fromEntry(receipt.getEntry());
      Replacement latest = readHistory(entry.rollIndex()).latest();
      if (latest == null || latest.logIndex() < receipt.getIndex()) {
        Replacement next =
            new Replacement(
                receipt.getIndex(),
                entry.replacedKey(),
                entry.computeNewKey(),
                latest == null ? List.of() : latest.addressLines(),
                latest == null ? null : latest.registerAddressLines());
        voters.put(entry.rollIndex(), new VoterHistory(FORMAT_VERSION, List.of(), next));
      }
      if (latest == null || latest.logIndex() <= receipt.getIndex()) {
        rollIndexes.set(entry.rollIndex());
      }
    }
    writeBatch(voters);
    return rollIndexes;
  }

  private void writeBatch(SortedMap<Integer, VoterHistory> voters) throws IOException {
    if (!voters.isEmpty()) {
      byte[] content = Json.encode(new Batch(FORMAT_VERSION, voters));
      writeFile(
          directory.resolve("%s%.16s.json".formatted(BATCH_PREFIX, Hash.compute(content))),
          content);
      batchHistories = null;
    }
  }

  private SortedMap<Integer, VoterHistory> readBatchHistories() throws IOException {
    if (batchHistories == null) {
      SortedMap<Integer, VoterHistory> histories = new TreeMap<>();
      for (Path file :
          Files.exists(directory) ? Directories.listFiles(directory) : List.<Path>of()) {
        if (String.valueOf(file.getFileName()).matches(BATCH_PREFIX + "\\p{XDigit}+\\.json")) {
          DocumentFiles.readDocument(
                  file, MAXIMUM_BATCH_BYTE_COUNT, bytes -> Json.decode(bytes, Batch.class))
              .voters()
              .forEach(
                  (rollIndex, history) ->
                      histories.merge(rollIndex, history, VoterHistory::mergeWith));
        }
      }
      batchHistories = histories;
    }
    return batchHistories;
  }

  /** Returns the stored receipt of the latest postponement. */
  public Optional<Path> findPostponementFile() {
    Path file = directory.resolve(POSTPONEMENT_FILE_NAME);
    return Files.notExists(file) ? Optional.empty() : Optional.of(file);
  }

  /** Returns the number of the latest recorded postponement. Release 0.2.0 stored none. */
  public OptionalInt findRescheduleCount() throws IOException {
    return listFileNumbers(MARKER_PREFIX + "(\\d{1,8})").stream().mapToInt(Integer::intValue).max();
  }

  public void recordRescheduleCount(int rescheduleCount) throws IOException {
    writeFile(directory.resolve(MARKER_PREFIX + rescheduleCount), new byte[0]);
  }

  public void recordPostponement(int rescheduleCount, byte[] receiptText) throws IOException {
    recordRescheduleCount(rescheduleCount);
    writeFile(directory.resolve(POSTPONEMENT_FILE_NAME), receiptText);
  }

  private void writeFile(Path file, byte[] content) throws IOException {
    if (Files.notExists(directory)) {
      PrivateFiles.createDirectory(directory);
    }
    DurableFiles.writeFile(file, content);
  }

  private void writeHistory(int rollIndex, List<Point> signedKeys, @Nullable Replacement latest)
      throws IOException {
    writeFile(
        resolveFile(rollIndex),
        Json.encodePretty(new VoterHistory(FORMAT_VERSION, signedKeys, latest)));
  }

  private Path resolveFile(int rollIndex) {
    return directory.resolve(rollIndex + ".json");
  }
}
