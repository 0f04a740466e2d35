package org.mixvote.replica;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.mixvote.board.Board;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.SubmissionResult;
import org.mixvote.common.Directories;
import org.mixvote.common.DurableFiles;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.entry.RescheduleEntry;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.ElectionState;
import org.mixvote.election.state.rejection.RejectedEntryException;
import org.mixvote.election.state.time.Schedule;
import org.mixvote.replica.admission.EntryAdmission;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Request;
import org.mixvote.transport.http.RouteHandler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps signed postponements on disk and submits them until the board has decided on them, so that
 * one submitted during an outage takes effect afterwards, even if this replica restarts.
 */
public final class PendingPostponements implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PendingPostponements.class);
  private static final long SUBMISSION_INTERVAL_MS = 250;

  private final Path directory;
  private final Board board;
  private final ElectionState state;

  /** Confines the fields below after the start. */
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("postponements").daemon().factory());

  /** For each sequence number, the entry with the latest closing time. */
  private final NavigableMap<Integer, RescheduleEntry> entries = new TreeMap<>();

  /** The content of each file that this process has written. */
  private final Map<Path, Reschedule> storedReschedules = new HashMap<>();

  private final List<Path> unreadFiles = new ArrayList<>();

  private CompletableFuture<?> submission = CompletableFuture.completedFuture(null);

  private PendingPostponements(Path directory, Board board, ElectionState state) {
    this.directory = directory;
    this.board = board;
    this.state = state;
  }

  public static Path getDirectory(Path dataDirectory) {
    return dataDirectory.resolve("postponements");
  }

  static PendingPostponements start(Path dataDirectory, Board board, ElectionState state)
      throws IOException {
    PendingPostponements pending =
        new PendingPostponements(getDirectory(dataDirectory), board, state);
    if (Files.isDirectory(pending.directory)) {
      for (Path file : Directories.listFiles(pending.directory)) {
        if (!pending.loadEntry(file)) {
          LOGGER.warn("cannot read the pending postponement {} yet", file);
          pending.unreadFiles.add(file);
        }
      }
    }
    var _ =
        pending.executor.scheduleWithFixedDelay(
            pending::submitFirstEntry, 0, SUBMISSION_INTERVAL_MS, TimeUnit.MILLISECONDS);
    return pending;
  }

  /**
   * Stores each valid postponement before {@code handler}, which needs a running board, gets it.
   */
  RouteHandler decorateHandler(RouteHandler handler, int replicaIndex) {
    RouteHandler storingHandler =
        RouteHandler.startOn(
            executor,
            request -> {
              Optional<RescheduleEntry> entry = verifyEntry(request.getBody());
              if (entry.isPresent()
                  && storeEntry(entry.get(), request.getBody())
                  && (!board.isReady() || skipsReceipt(request, entry.get()))) {
                throw new HttpStatusException(
                    503,
                    "postponement_pending",
                    "this replica has stored the postponement, and submits it while the board runs",
                    Map.of("replica_index", Integer.toString(replicaIndex)));
              }
              return handler.handle(request);
            });
    return request ->
        (RescheduleEntry.isReschedule(request.getBody()) ? storingHandler : handler)
            .handle(request);
  }

  @Override
  public void close() {
    executor.close();
  }

  /** Returns whether {@code file} needs no further attempt. */
  private boolean loadEntry(Path file) {
    try {
      verifyEntry(Files.readAllBytes(file)).ifPresent(this::addEntry);
      return true;
    } catch (IOException _) {
      return Files.notExists(file);
    }
  }

  /** An entry that awaits its predecessor gets the running board's refusal in any case. */
  private boolean skipsReceipt(Request request, RescheduleEntry entry) {
    return request.getQueryParameter("wait").equals(Optional.of("false"))
        && !awaitsPredecessor(entry.reschedule().sequenceNumber());
  }

  /** Returns whether {@code entry}, encoded in {@code bytes}, is now pending and on disk. */
  private boolean storeEntry(RescheduleEntry entry, byte[] bytes) {
    if (!addEntry(entry)) {
      return false;
    }
    if (!entry.reschedule().equals(storedReschedules.get(getFile(entry)))) {
      try {
        DurableFiles.createDirectories(directory);
        DurableFiles.writeFile(getFile(entry), bytes);
        storedReschedules.put(getFile(entry), entry.reschedule());
      } catch (IOException exception) {
        if (!board.isReady()) {
          throw new UncheckedIOException("cannot store the postponement", exception);
        }
        LOGGER.warn("cannot store the postponement, so it goes to the board alone", exception);
        return false;
      }
    }
    return true;
  }

  /** Returns the entry if a quorum has signed it, and it is valid now or may become so. */
  private Optional<RescheduleEntry> verifyEntry(byte[] bytes) {
    if (!RescheduleEntry.isReschedule(bytes) || !state.preverify(List.of(bytes)).isEmpty()) {
      return Optional.empty();
    }
    RescheduleEntry entry = (RescheduleEntry) ElectionEntry.fromEntry(bytes);
    ElectionSnapshot snapshot = state.getSnapshot();
    try {
      snapshot
          .schedule()
          .withReschedule(entry.reschedule(), snapshot.clock().timeMs(), snapshot.manifest());
      return Optional.of(entry);
    } catch (RejectedEntryException exception) {
      return exception.getRejection().isPermanent() ? Optional.empty() : Optional.of(entry);
    }
  }

  /** Returns whether the postponement in {@code entry} is the one kept for its sequence number. */
  private boolean addEntry(RescheduleEntry entry) {
    Reschedule reschedule = entry.reschedule();
    RescheduleEntry previous = entries.get(reschedule.sequenceNumber());
    if (previous != null && previous.reschedule().closingTimeMs() >= reschedule.closingTimeMs()) {
      return previous.reschedule().equals(reschedule);
    }
    entries.put(reschedule.sequenceNumber(), entry);
    return true;
  }

  private void submitFirstEntry() {
    unreadFiles.removeIf(this::loadEntry);
    if (!entries.isEmpty()
        && submission.isDone()
        && board.isReady()
        && !awaitsPredecessor(entries.firstKey())) {
      RescheduleEntry entry = entries.firstEntry().getValue();
      submission =
          board
              .submit(Entry.of(entry.toEntry()))
              .orTimeout(EntryAdmission.BOARD_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
              .thenAcceptAsync(result -> handleResult(entry, result), executor);
    }
  }

  /** The board would refuse such an entry as premature, and every refusal deletes it. */
  private boolean awaitsPredecessor(int sequenceNumber) {
    Schedule schedule = state.getSnapshot().schedule();
    return !schedule.hasClosed() && sequenceNumber > schedule.rescheduleCount();
  }

  private void handleResult(RescheduleEntry entry, SubmissionResult result) {
    switch (result) {
      case SubmissionResult.Logged _ -> removeEntry(entry);
      case SubmissionResult.Rejected rejected -> {
        LOGGER.warn(
            "the pending {} is refused: {}", entry.reschedule(), rejected.rejection().message());
        removeEntry(entry);
      }
      case SubmissionResult.Overloaded _, SubmissionResult.Unavailable _ -> {}
    }
  }

  private void removeEntry(RescheduleEntry entry) {
    if (entries.remove(entry.reschedule().sequenceNumber(), entry)) {
      storedReschedules.remove(getFile(entry));
      try {
        Files.deleteIfExists(getFile(entry));
      } catch (IOException exception) {
        LOGGER.warn("cannot delete {}", getFile(entry), exception);
      }
    }
  }

  private Path getFile(RescheduleEntry entry) {
    return getFile(directory, entry.reschedule().sequenceNumber());
  }

  static Path getFile(Path directory, int sequenceNumber) {
    return directory.resolve(Integer.toString(sequenceNumber));
  }
}
