package org.mixvote.rehearsal.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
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
 * Thread-safe.
 *
 * <p>Each line has {@code event} and {@code time_us}, on the workload's clock. The events, with
 * their other keys, are:
 *
 * <ul>
 *   <li>{@code start}: format_version, election_id and epoch_time_ms.
 *   <li>{@code send}: row (from 0), voter, action, scheduled_time_ms, entry (in base64) and answers
 *       (0 for blank, otherwise the choice's index plus 1).
 *   <li>{@code saved}: row, requests, log_index and receipt (the receipt file).
 *   <li>{@code refused}: row, requests, code, message and statements (the signed refusals, in
 *       base64).
 *   <li>{@code unconfirmed}: row, requests and message. Another {@code send} follows.
 *   <li>These four with the prefix {@code change_}, for a revocation or reissue. They have no
 *       answers, requests or statements, and a refusal has only row and the replicas' codes.
 *   <li>{@code workload_started}, {@code close_requested}, {@code polls_closed} and {@code
 *       outcome_reached}: none.
 * </ul>
 *
 * <p>Each element of requests has url, epoch_time_ms, duration_ms and outcome.
 */
public final class History implements AutoCloseable {
  private static final int FORMAT_VERSION = 1;

  private final JsonMapper mapper = new JsonMapper();
  private final Hash electionId;
  private final LogIdentity identity;
  private final Workload workload;
  private final @Nullable OutputStream output;
  private volatile long startNanos;

  /** Without {@code file}, no event is recorded. */
  public History(Optional<Path> file, Manifest manifest, Workload workload) throws IOException {
    this.workload = workload;
    output =
        file.isEmpty()
            ? null
            : new BufferedOutputStream(Files.newOutputStream(file.get(), CREATE_NEW), 1 << 16);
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

  @Override
  public synchronized void close() throws IOException {
    if (output != null) {
      output.close();
    }
  }

  void recordRequest(int rowIndex, Ballot ballot) throws IOException {
    if (output == null) {
      return;
    }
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

  void recordOutcome(
      int rowIndex,
      long timeMicros,
      CastOutcome outcome,
      Collection<Attempt> attempts,
      Collection<SignedStatement> statements)
      throws IOException {
    if (output == null) {
      return;
    }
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
    if (output != null) {
      output.write(mapper.writeValueAsBytes(event));
      output.write('\n');
    }
  }
}
