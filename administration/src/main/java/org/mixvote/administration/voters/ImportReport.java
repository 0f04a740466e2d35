package org.mixvote.administration.voters;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.mixvote.administration.output.SpreadsheetCsv;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.DurableFiles;

/** Collects rejected rows and warnings in any order, and writes them in line order. */
public final class ImportReport implements Closeable {
  private static final int SUMMARY_FINDING_COUNT = 10;
  private static final byte[] HEADER =
      SpreadsheetCsv.COMMA.formatHeader(List.of("line", "status", "cause")).getBytes(UTF_8);

  private final ExternalSorter findings;
  private long rejectedCount;
  private long warningCount;

  ImportReport(Path temporaryDirectory) {
    findings = new ExternalSorter(temporaryDirectory);
  }

  /** Deletes {@code file} only if it is a report, so that a corrected list can be checked again. */
  public static void deleteEarlierReport(Path file) throws IOException {
    if (Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
      try (InputStream input = Files.newInputStream(file)) {
        if (Arrays.equals(input.readNBytes(HEADER.length), HEADER)) {
          Files.delete(file);
        }
      }
    }
  }

  synchronized void rejectRow(long lineNumber, String cause) throws IOException {
    rejectedCount++;
    addFinding(lineNumber, "rejected", cause);
  }

  synchronized void addWarning(long lineNumber, String cause) throws IOException {
    warningCount++;
    addFinding(lineNumber, "warning", cause);
  }

  synchronized long getRejectedCount() {
    return rejectedCount;
  }

  synchronized long getWarningCount() {
    return warningCount;
  }

  /** Creates the owner-only CSV {@code file}, and returns its first findings in words. */
  List<String> writeFile(Path file) throws IOException {
    List<String> firstFindings = new ArrayList<>();
    DurableFiles.createSecretFile(
        file,
        output -> {
          output.write(HEADER);
          findings.drainRecords(
              record -> {
                ByteReader reader = new ByteReader(record);
                List<Object> cells =
                    List.of(reader.readUint64(), reader.readString(), reader.readString());
                output.write(SpreadsheetCsv.COMMA.formatRow(cells).getBytes(UTF_8));
                if (firstFindings.size() < SUMMARY_FINDING_COUNT) {
                  firstFindings.add("line %s: %s: %s".formatted(cells.toArray()));
                }
              });
        });
    return firstFindings;
  }

  @Override
  public void close() throws IOException {
    findings.close();
  }

  private void addFinding(long lineNumber, String status, String cause) throws IOException {
    findings.addRecord(
        new ByteWriter().writeUint64(lineNumber).writeString(status).writeString(cause).toBytes());
  }
}
