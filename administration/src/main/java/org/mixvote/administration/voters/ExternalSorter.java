package org.mixvote.administration.voters;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import org.apache.commons.io.function.IOConsumer;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.ProgressListener;

/** A merge sort of byte strings in unsigned order, with one run at a time in memory. */
public final class ExternalSorter implements Closeable {
  private static final int DEFAULT_RUN_SIZE = 1 << 16;
  private static final int OUTPUT_BATCH_SIZE = 1 << 16;

  private final Path directory;
  private final byte[][] run;
  private final List<RecordFile> storedRuns = new ArrayList<>();
  private final String task;
  private final ProgressListener progress;
  private int recordCount;
  private long storedCount;

  /** The next record of a stored run. */
  private static final class Cursor {
    final RecordFile file;
    final byte[] record;

    Cursor(RecordFile file, byte[] record) {
      this.file = file;
      this.record = record;
    }
  }

  public ExternalSorter(Path directory) {
    this(directory, DEFAULT_RUN_SIZE);
  }

  /** Reports the progress of {@link #drainRecords} as {@code task}. */
  public ExternalSorter(Path directory, String task, ProgressListener progress) {
    this(directory, DEFAULT_RUN_SIZE, task, progress);
  }

  ExternalSorter(Path directory, int runSize) {
    this(directory, runSize, "sorting", ProgressListener.NONE);
  }

  private ExternalSorter(Path directory, int runSize, String task, ProgressListener progress) {
    this.directory = directory;
    this.task = task;
    this.progress = progress;
    run = new byte[runSize][];
  }

  public synchronized void addRecord(byte[] record) throws IOException {
    run[recordCount++] = record;
    if (recordCount == run.length) {
      storeRun();
    }
  }

  /**
   * Passes all records to {@code consumer} in order, and frees their disk space. Call it once,
   * after the last addition.
   */
  public void drainRecords(IOConsumer<byte[]> consumer) throws IOException {
    storeRun();
    Arrays.fill(run, null);
    PriorityQueue<Cursor> cursors =
        new PriorityQueue<>((first, second) -> Arrays.compareUnsigned(first.record, second.record));
    for (RecordFile file : storedRuns) {
      enqueueNextRecord(file, cursors);
    }
    try (BatchPipeline<byte[]> pipeline =
        new BatchPipeline<>(
            batch -> {
              for (byte[] record : batch) {
                consumer.accept(record);
              }
            })) {
      for (long drainedCount = 0; !cursors.isEmpty(); drainedCount++) {
        Cursor cursor = cursors.remove();
        if (pipeline.addElement(cursor.record) == OUTPUT_BATCH_SIZE) {
          pipeline.submitBatch();
          progress.reportCount(task, drainedCount, storedCount);
        }
        enqueueNextRecord(cursor.file, cursors);
      }
      pipeline.submitBatch();
    }
    close();
  }

  @Override
  public void close() throws IOException {
    for (RecordFile file : storedRuns) {
      file.close();
    }
  }

  private static void enqueueNextRecord(RecordFile file, PriorityQueue<Cursor> cursors)
      throws IOException {
    byte[] record = file.readRecord();
    if (record != null) {
      cursors.add(new Cursor(file, record));
    }
  }

  private void storeRun() throws IOException {
    Arrays.parallelSort(run, 0, recordCount, Arrays::compareUnsigned);
    try (OutputStream output = createRunFile()) {
      for (int index = 0; index < recordCount; index++) {
        RecordFile.writeRecord(output, run[index]);
      }
    }
    storedCount += recordCount;
    recordCount = 0;
  }

  /** The file is owner-only, and unlinked before it is written: it holds personal data. */
  private OutputStream createRunFile() throws IOException {
    Path file = Files.createTempFile(directory, "sort", DurableFiles.TEMPORARY_SUFFIX);
    try {
      storedRuns.add(new RecordFile(file));
      return new BufferedOutputStream(Files.newOutputStream(file), 1 << 16);
    } finally {
      Files.delete(file);
    }
  }
}
