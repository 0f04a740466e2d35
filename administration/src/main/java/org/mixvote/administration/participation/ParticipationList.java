package org.mixvote.administration.participation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.BitSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.mixvote.administration.input.TextFiles;
import org.mixvote.administration.voters.ExternalSorter;
import org.mixvote.administration.voters.RegisterId;
import org.mixvote.administration.voters.VoterStore;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.ProgressListener;

/**
 * The file that states for each register id whether it has an online ballot. It is a function of
 * the ids and those answers alone, so it shows no roll index or time, and all registrars write the
 * same bytes. Voters without a ballot are listed, so that a mistyped id does not pass as one.
 */
final class ParticipationList {
  private static final String LABEL = "mixvote/v1/participation,";
  private static final String HEADER = "register_id,online_ballot";
  private static final int PROGRESS_INTERVAL = 1 << 16;

  private ParticipationList() {}

  /** Creates the owner-only {@code file}, and returns its hash. */
  static Hash writeFile(
      Path file,
      Hash electionId,
      VoterStore voters,
      BitSet ballotIndexes,
      ProgressListener progress)
      throws IOException {
    MessageDigest digest = Hash.createDigest();
    try (ExternalSorter sorter =
        new ExternalSorter(
            Objects.requireNonNull(file.toAbsolutePath().getParent()), "writing ids", progress)) {
      voters.readVoters(
          _ -> true,
          entry -> {
            if (entry.rollIndex() % PROGRESS_INTERVAL == 0) {
              progress.reportCount("sorting ids", entry.rollIndex(), voters.rollSize());
            }
            RegisterId id = RegisterId.of(entry.voter().id());
            sorter.addRecord(
                new ByteWriter()
                    .writeSizedBytes(id.folded().getBytes(UTF_8))
                    .writeSizedBytes(id.hyphenated().getBytes(UTF_8))
                    .writeBoolean(ballotIndexes.get(entry.rollIndex()))
                    .toBytes());
          });
      DurableFiles.createSecretFile(
          file,
          output -> {
            Writer writer =
                new BufferedWriter(
                    new OutputStreamWriter(new DigestOutputStream(output, digest), UTF_8));
            writer.write(LABEL + electionId + "\n" + HEADER + "\n");
            GroupWriter groups = new GroupWriter(writer);
            sorter.drainRecords(groups::addRecord);
            groups.writeGroup();
            writer.flush();
          });
    }
    return Hash.fromBytes(digest.digest());
  }

  static Hash hashFile(Path file) throws IOException {
    try (DigestInputStream input =
        new DigestInputStream(Files.newInputStream(file), Hash.createDigest())) {
      input.transferTo(OutputStream.nullOutputStream());
      return Hash.fromBytes(input.getMessageDigest().digest());
    }
  }

  /** Passes each row of a {@code file} whose signatures the caller has verified. */
  static void readRows(
      Path file,
      Hash electionId,
      ProgressListener progress,
      BiConsumer<String, Participation> consumer)
      throws IOException {
    try (BufferedReader reader =
        new BufferedReader(
            new InputStreamReader(
                TextFiles.openWithProgress(file, "looking up ids", progress), UTF_8))) {
      if (!(LABEL + electionId).equals(reader.readLine()) || !HEADER.equals(reader.readLine())) {
        throw new MalformedDataException(
            file + ": is not a participation list of format version 1 for this election");
      }
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        int commaIndex = line.indexOf(',');
        consumer.accept(
            line.substring(0, commaIndex),
            Participation.valueOf(line.substring(commaIndex + 1).toUpperCase(Locale.ROOT)));
      }
    }
  }

  /** Writes the voters of one folded id at a time. Nearly every group has one voter. */
  private static final class GroupWriter {
    private final Writer writer;
    private final SortedMap<String, Participation> group = new TreeMap<>();
    private String foldedId = "";

    GroupWriter(Writer writer) {
      this.writer = writer;
    }

    void addRecord(byte[] record) throws IOException {
      ByteReader reader = new ByteReader(record);
      String nextFoldedId = new String(reader.readSizedBytes(record.length), UTF_8);
      if (!nextFoldedId.equals(foldedId)) {
        writeGroup();
        foldedId = nextFoldedId;
      }
      group.merge(
          new String(reader.readSizedBytes(record.length), UTF_8),
          reader.readBoolean() ? Participation.YES : Participation.NO,
          Participation::merge);
    }

    void writeGroup() throws IOException {
      if (group.size() == 1) {
        writeRow(foldedId, group.firstEntry().getValue());
      } else if (!group.isEmpty()) {
        group.putIfAbsent(foldedId, Participation.AMBIGUOUS);
        for (Map.Entry<String, Participation> entry : group.entrySet()) {
          writeRow(entry.getKey(), entry.getValue());
        }
      }
      group.clear();
    }

    private void writeRow(String id, Participation participation) throws IOException {
      writer.write(id + "," + participation + "\n");
    }
  }
}
