package org.mixvote.administration.rollchange;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.mixvote.administration.rollchange.BatchSignatures.SignedChange;
import org.mixvote.client.board.RollChangeClient;
import org.mixvote.client.query.BoardQueries;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.RollChangeEntry;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.checkpoint.CheckpointVerifier;
import org.mixvote.tlog.checkpoint.Receipt;

/**
 * What the board did with each change of a batch, by roll index. A logged change has a verified
 * receipt, and the final refusal of a revocation has a {@link RefusalProof}; any other outcome is
 * the submitter's unsigned claim. Its file has one JSON object in each line.
 */
public final class BatchOutcomes {
  private static final int FORMAT_VERSION = 1;

  /** The outcome of one change. {@code receipt} is present exactly if the change is logged. */
  record Result(ChangeOutcome outcome, Optional<Receipt> receipt, Optional<RefusalProof> proof) {
    static Result ofClaim(ChangeOutcome outcome) {
      return new Result(outcome, Optional.empty(), Optional.empty());
    }

    String formatDetail() {
      return outcome.getExplanation()
          + receipt
              .map(logged -> " (log entry %s)".formatted(logged.getIndex()))
              .or(() -> proof.map(RefusalProof::formatRevocation))
              .orElse(
                  outcome == ChangeOutcome.PENDING
                      ? ""
                      : " (unconfirmed: the change may be logged, unless you ran 'change-roll submit' yourself)");
    }
  }

  private record Change(int rollIndex, ChangeKind kind) {}

  private record Header(int formatVersion, Hash electionId, int changeCount, int rescheduleCount) {
    Header {
      Json.requireFormatVersion(formatVersion, FORMAT_VERSION);
    }
  }

  private record Line(
      int voterNumber,
      ChangeKind change,
      ChangeOutcome outcome,
      @Nullable String receipt,
      @Nullable List<String> statements) {}

  private final Manifest manifest;
  private final SortedMap<Change, Result> results =
      new TreeMap<>(Comparator.comparingInt(Change::rollIndex).thenComparing(Change::kind));
  private int rescheduleCount;

  private BatchOutcomes(Manifest manifest) {
    this.manifest = manifest;
  }

  /** Returns the outcomes of {@code changes} before any is submitted. */
  public static BatchOutcomes createPending(Manifest manifest, List<SignedChange> changes) {
    BatchOutcomes outcomes = new BatchOutcomes(manifest);
    for (SignedChange change : changes) {
      outcomes.results.put(
          new Change(change.rollIndex(), change.kind()),
          Result.ofClaim(
              change.entry().isPresent()
                  ? ChangeOutcome.PENDING
                  : ChangeOutcome.NOT_SIGNED_BY_ALL));
    }
    return outcomes;
  }

  /**
   * Reads a file, and verifies that the receipt or the statements of each line prove its outcome.
   */
  public static BatchOutcomes readFile(Path file, Manifest manifest) throws IOException {
    BatchOutcomes outcomes = new BatchOutcomes(manifest);
    CheckpointVerifier verifier = new CheckpointVerifier(manifest.getLogIdentity());
    int lineNumber = 1;
    try (BufferedReader reader = Files.newBufferedReader(file, ISO_8859_1)) {
      Header header = decodeLine(String.valueOf(reader.readLine()), Header.class);
      if (!header.electionId().equals(manifest.getElectionId())) {
        throw new MalformedDataException("is for the election " + header.electionId());
      }
      outcomes.rescheduleCount = header.rescheduleCount();
      for (String text = reader.readLine(); text != null; text = reader.readLine()) {
        lineNumber++;
        if (!text.isBlank()) {
          outcomes.addLine(decodeLine(text, Line.class), verifier);
        }
      }
      if (outcomes.results.size() != header.changeCount()) {
        throw new MalformedDataException(
            "has %s changes, expected %s".formatted(outcomes.results.size(), header.changeCount()));
      }
    } catch (MalformedDataException | VerificationException failure) {
      throw new MalformedDataException(
          "%s: line %s: %s; expected an intact outcomes file from 'change-roll submit'"
              .formatted(file, lineNumber, failure.getMessage()),
          failure);
    }
    return outcomes;
  }

  /** Creates or replaces {@code file}. */
  public void writeFile(Path file) throws IOException {
    DurableFiles.writeFile(
        file,
        output -> {
          output.write(
              Json.encode(
                  new Header(
                      FORMAT_VERSION, manifest.getElectionId(), results.size(), rescheduleCount)));
          output.write('\n');
          for (var entry : results.entrySet()) {
            Result result = entry.getValue();
            String receiptText =
                result
                    .receipt()
                    .map(receipt -> new String(receipt.toText(manifest.getLogIdentity()), UTF_8))
                    .orElse(null);
            Change change = entry.getKey();
            output.write(
                Json.encode(
                    new Line(
                        change.rollIndex(),
                        change.kind(),
                        result.outcome(),
                        receiptText,
                        result.proof().map(RefusalProof::statements).orElse(null))));
            output.write('\n');
          }
        });
  }

  /**
   * Submits the pending ones of {@code changes} in order. The outcomes so far stay recorded if this
   * throws. A logged entry only gets its receipt again, so repeating a batch resumes it.
   */
  public void submitChanges(
      List<SignedChange> changes,
      RollChangeClient client,
      BoardQueries queries,
      Duration timeout,
      BiConsumer<Integer, Integer> progressListener)
      throws IOException {
    List<SignedChange> pending =
        changes.stream()
            .filter(
                change ->
                    findResult(change.rollIndex(), change.kind()).orElseThrow().outcome()
                        == ChangeOutcome.PENDING)
            .toList();
    SortedMap<Integer, Change> unprovenRefusals = new TreeMap<>();
    client.submitEntries(
        pending.stream().map(change -> change.entry().orElseThrow().toEntry()).toList(),
        (index, reply) -> {
          Change change = new Change(pending.get(index).rollIndex(), pending.get(index).kind());
          Result result =
              switch (reply) {
                case RollChangeClient.Result.Logged(Receipt receipt) ->
                    new Result(
                        getLoggedOutcome(change.kind()), Optional.of(receipt), Optional.empty());
                case RollChangeClient.Result.Refused refused ->
                    Result.ofClaim(ChangeOutcome.ofRefusal(refused.code()));
              };
          if (RefusalProof.isRequired(change.kind(), result.outcome())) {
            unprovenRefusals.put(change.rollIndex(), change);
          } else {
            results.put(change, result);
          }
          progressListener.accept(index + 1, pending.size());
        });
    RefusalProof.fetchProofs(
        queries,
        List.copyOf(unprovenRefusals.keySet()),
        timeout,
        (rollIndex, proof) ->
            results.put(
                unprovenRefusals.get(rollIndex),
                new Result(
                    proof.findOutcome().orElseThrow(), Optional.empty(), Optional.of(proof))));
  }

  /**
   * Takes over the receipts and refusal proofs in {@code file}, which an earlier submission of
   * {@code changes} wrote. Throws if it is another batch's file, which must not be replaced.
   */
  public void resumeFrom(Path file, List<SignedChange> changes) throws IOException {
    BatchOutcomes earlier = readFile(file, manifest);
    boolean isSameBatch = results.keySet().equals(earlier.results.keySet());
    for (SignedChange change : changes) {
      Optional<Result> result = earlier.findResult(change.rollIndex(), change.kind());
      Optional<Receipt> receipt = result.flatMap(Result::receipt);
      if (receipt.isPresent()) {
        byte[] loggedEntry = receipt.get().getEntry();
        isSameBatch &=
            change.entry().filter(entry -> Arrays.equals(entry.toEntry(), loggedEntry)).isPresent();
      }
      if (receipt.isPresent() || result.flatMap(Result::proof).isPresent()) {
        results.put(new Change(change.rollIndex(), change.kind()), result.orElseThrow());
      }
    }
    if (!isSameBatch) {
      throw new FileAlreadyExistsException(
          file.toString(), null, "has the outcomes of another batch");
    }
    rescheduleCount = earlier.rescheduleCount;
  }

  Optional<Result> findResult(int rollIndex, ChangeKind kind) {
    return Optional.ofNullable(results.get(new Change(rollIndex, kind)));
  }

  public List<ChangeOutcome> listOutcomes() {
    return results.values().stream().map(Result::outcome).toList();
  }

  /** Returns the receipts of the logged reissues, in ascending order of roll index. */
  public List<Receipt> listReissueReceipts() {
    return results.values().stream()
        .filter(result -> result.outcome() == ChangeOutcome.REISSUED)
        .map(result -> result.receipt().orElseThrow())
        .toList();
  }

  /** Returns the number of postponements that the submitter saw, or 0 if it is unknown. */
  public int getRescheduleCount() {
    return rescheduleCount;
  }

  public void recordRescheduleCount(int count) {
    rescheduleCount = Math.max(rescheduleCount, count);
  }

  private void addLine(Line line, CheckpointVerifier verifier) {
    Optional<Receipt> receipt =
        Optional.ofNullable(line.receipt())
            .map(text -> Receipt.parseText(verifier.getIdentity(), text.getBytes(UTF_8)));
    if (receipt.isPresent()) {
      receipt.get().verify(verifier);
      RollChangeEntry entry = BatchSignatures.decodeChange(receipt.get().getEntry());
      if (entry.rollIndex() != line.voterNumber()
          || ChangeKind.of(entry) != line.change()
          || line.outcome() != getLoggedOutcome(line.change())) {
        throw new MalformedDataException("the receipt is that of another change or outcome");
      }
    } else if (line.outcome().isLogged()) {
      throw new MalformedDataException("the outcome %s has no receipt".formatted(line.outcome()));
    }
    Optional<RefusalProof> proof =
        Optional.ofNullable(line.statements())
            .map(
                texts ->
                    RefusalProof.verifyStatements(
                        texts, line.voterNumber(), line.outcome(), verifier));
    if (proof.isPresent() != RefusalProof.isRequired(line.change(), line.outcome())) {
      throw new MalformedDataException(
          "the change %s with the outcome %s has %s statements"
              .formatted(line.change(), line.outcome(), proof.isPresent() ? "unexpected" : "no"));
    }
    results.put(
        new Change(line.voterNumber(), line.change()), new Result(line.outcome(), receipt, proof));
  }

  private static ChangeOutcome getLoggedOutcome(ChangeKind kind) {
    return kind == ChangeKind.REISSUE ? ChangeOutcome.REISSUED : ChangeOutcome.REVOKED;
  }

  private static <T> T decodeLine(String text, Class<T> type) {
    return Json.decode(text.getBytes(ISO_8859_1), type);
  }
}
