package org.mixvote.rehearsal.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import org.mixvote.client.query.Attempt;
import org.mixvote.client.statement.SignedStatement;
import org.mixvote.client.voting.CastOutcome;
import org.mixvote.common.Hash;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.rehearsal.workload.Workload;
import org.mixvote.tlog.LogIdentity;

/**
 * Writes {@code history.jsonl}: what each client sent and got back. It owns the workload's clock.
 * Receipts are read back from the file, so none stays in memory. Thread-safe.
 */
public final class History implements AutoCloseable {
  private static final int FORMAT_VERSION = 1;

  private final JsonMapper mapper = new JsonMapper();
  private final Hash electionId;
  private final LogIdentity identity;
  private final Workload workload;
  private final OutputStream output;
  private final FileChannel input;
  private final long[] receiptOffsets;
  private final int[] receiptByteCounts;
  private volatile long startNanos;
  private long writtenByteCount;

  public History(Path file, Manifest manifest, Workload workload) throws IOException {
    this.workload = workload;
    receiptOffsets = new long[workload.getRowCount()];
    receiptByteCounts = new int[workload.getRowCount()];
    output = new BufferedOutputStream(Files.newOutputStream(file, CREATE_NEW), 1 << 16);
    input = FileChannel.open(file);
    electionId = manifest.getElectionId();
    identity = manifest.getLogIdentity();
  }

  /** Sets the workload's clock to 0, and writes the first line. */
  public void startClock() throws IOException {
    ObjectNode event =
        createEvent("start", 0)
            .put("format_version", FORMAT_VERSION)
            .put("election_id", electionId.toHex());
    startNanos = System.nanoTime();
    writeEvent(event.put("epoch_time_ms", System.currentTimeMillis()));
  }

  /** Returns the time on the workload's clock. */
  public long getTimeMicros() {
    return (System.nanoTime() - startNanos) / 1000;
  }

  /** Records a step of the election, such as the close, at the current time. */
  public void recordMilestone(String name) throws IOException {
    writeEvent(createEvent(name, getTimeMicros()));
  }

  /** Returns the receipt file that the client got for {@code rowIndex}. */
  public byte[] readReceipt(int rowIndex) throws IOException {
    return mapper
        .readTree(readReceiptLine(rowIndex))
        .required("receipt")
        .textValue()
        .getBytes(UTF_8);
  }

  @Override
  public synchronized void close() throws IOException {
    try (input) {
      output.close();
    }
  }

  void recordRequest(int rowIndex, Ballot ballot) throws IOException {
    ObjectNode event = createRequestEvent("send", rowIndex, new BallotEntry(ballot).toEntry());
    workload.getAnswers(rowIndex).forEach(event.putArray("answers")::add);
    writeEvent(event);
  }

  void recordChangeRequest(int rowIndex, byte[] entry) throws IOException {
    writeEvent(createRequestEvent("change_send", rowIndex, entry));
  }

  void recordChangeOutcome(int rowIndex, long timeMicros, ChangeOutcome outcome)
      throws IOException {
    ObjectNode event =
        switch (outcome) {
          case ChangeOutcome.Saved saved ->
              createEvent("change_saved", timeMicros)
                  .put("log_index", saved.receipt().getIndex())
                  .put("receipt", new String(saved.receipt().toText(identity), UTF_8));
          case ChangeOutcome.Refused refused ->
              createEvent("change_refused", timeMicros).putPOJO("codes", refused.codes());
          case ChangeOutcome.Unconfirmed unconfirmed ->
              createEvent("change_unconfirmed", timeMicros).put("message", unconfirmed.reason());
        };
    writeEvent(event.put("row", rowIndex));
  }

  synchronized void recordOutcome(
      int rowIndex,
      long timeMicros,
      CastOutcome outcome,
      Collection<Attempt> attempts,
      Collection<SignedStatement> statements)
      throws IOException {
    long offset = writtenByteCount;
    ObjectNode event =
        switch (outcome) {
          case CastOutcome.Saved saved ->
              createEvent("saved", timeMicros)
                  .put("log_index", saved.receipt().getLogIndex())
                  .put("receipt", new String(saved.receipt().toBytes(), UTF_8));
          case CastOutcome.Refused refused ->
              createEvent("refused", timeMicros)
                  .put("code", refused.code())
                  .put("message", refused.message())
                  .putPOJO(
                      "statements", statements.stream().map(SignedStatement::toBase64).toList());
          case CastOutcome.Unconfirmed unconfirmed ->
              createEvent("unconfirmed", timeMicros).put("message", unconfirmed.reason());
        };
    ArrayNode requests = event.put("row", rowIndex).putArray("requests");
    for (Attempt attempt : attempts) {
      requests
          .addObject()
          .put("url", attempt.replicaUrl().toString())
          .put("epoch_time_ms", attempt.startTimeMs())
          .put("duration_ms", attempt.endTimeMs() - attempt.startTimeMs())
          .put("outcome", attempt.outcome());
    }
    writeEvent(event);
    if (outcome instanceof CastOutcome.Saved) {
      receiptOffsets[rowIndex] = offset;
      receiptByteCounts[rowIndex] = (int) (writtenByteCount - offset);
    }
  }

  /** Reads outside the lock, because a history larger than the page cache needs parallel reads. */
  private byte[] readReceiptLine(int rowIndex) throws IOException {
    ByteBuffer line;
    long offset;
    synchronized (this) {
      output.flush();
      line = ByteBuffer.allocate(receiptByteCounts[rowIndex]);
      offset = receiptOffsets[rowIndex];
    }
    while (line.hasRemaining()) {
      if (input.read(line, offset + line.position()) < 0) {
        throw new EOFException("the history ends within the receipt of row " + rowIndex);
      }
    }
    return line.array();
  }

  private ObjectNode createRequestEvent(String name, int rowIndex, byte[] entry) {
    return createEvent(name, getTimeMicros())
        .put("row", rowIndex)
        .put("voter", workload.getVoter(rowIndex))
        .put("action", workload.getAction(rowIndex).getLabel())
        .put("scheduled_time_ms", workload.getTimeMs(rowIndex))
        .put("entry", entry);
  }

  private ObjectNode createEvent(String name, long timeMicros) {
    return mapper.createObjectNode().put("event", name).put("time_us", timeMicros);
  }

  private synchronized void writeEvent(ObjectNode event) throws IOException {
    byte[] line = mapper.writeValueAsBytes(event);
    output.write(line);
    output.write('\n');
    writtenByteCount += line.length + 1L;
  }
}
