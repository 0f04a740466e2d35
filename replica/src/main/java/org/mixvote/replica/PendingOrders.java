package org.mixvote.replica;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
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
import org.mixvote.common.Hash;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.EmbargoExtensionEntry;
import org.mixvote.election.entry.Orders;
import org.mixvote.election.entry.QuorumEntry;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.entry.RescheduleEntry;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.ElectionState;
import org.mixvote.election.state.Phase;
import org.mixvote.election.state.rejection.RejectedEntryException;
import org.mixvote.election.state.time.Schedule;
import org.mixvote.replica.admission.EntryAdmission;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Request;
import org.mixvote.transport.http.RouteHandler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps signed postponements, embargoes and cancellations on disk and submits them until the board
 * has decided on them, so that one submitted during an outage takes effect afterwards, even if this
 * replica restarts.
 */
public final class PendingOrders implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PendingOrders.class);
  private static final long SUBMISSION_INTERVAL_MS = 250;
  static final String CANCELLATION_FILE_NAME = "cancellation";
  static final String EMBARGO_FILE_NAME = "embargo";

  private final Path directory;
  private final Board board;
  private final ElectionState state;

  /** Confines the fields below after the start. */
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("postponements").daemon().factory());

  /** By file name, the order with the latest time. Sequence numbers come first, in their order. */
  private final NavigableMap<String, QuorumEntry> entries =
      new TreeMap<>(
          Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));

  /** The content of each file that this process has written. */
  private final Map<Path, Hash> storedContents = new HashMap<>();

  private final List<Path> unreadFiles = new ArrayList<>();

  private CompletableFuture<?> submission = CompletableFuture.completedFuture(null);

  private PendingOrders(Path directory, Board board, ElectionState state) {
    this.directory = directory;
    this.board = board;
    this.state = state;
  }

  public static Path getDirectory(Path dataDirectory) {
    return dataDirectory.resolve("postponements");
  }

  static PendingOrders start(Path dataDirectory, Board board, ElectionState state)
      throws IOException {
    PendingOrders pending = new PendingOrders(getDirectory(dataDirectory), board, state);
    if (Files.isDirectory(pending.directory)) {
      for (Path file : Directories.listFiles(pending.directory)) {
        if (!pending.loadEntry(file)) {
          LOGGER.warn("cannot read the pending order {} yet", file);
          pending.unreadFiles.add(file);
        }
      }
    }
    var _ =
        pending.executor.scheduleWithFixedDelay(
            pending::submitFirstEntry, 0, SUBMISSION_INTERVAL_MS, TimeUnit.MILLISECONDS);
    return pending;
  }

  /** Stores each valid order before {@code handler}, which needs a running board, gets it. */
  RouteHandler decorateHandler(RouteHandler handler, int replicaIndex) {
    RouteHandler storingHandler =
        RouteHandler.startOn(
            executor,
            request -> {
              Optional<QuorumEntry> entry = verifyEntry(request.getBody());
              if (entry.isPresent()
                  && storeEntry(entry.get(), request.getBody())
                  && (!board.isReady() || skipsReceipt(request, entry.get()))) {
                throw new HttpStatusException(
                    503,
                    "postponement_pending",
                    "this replica has stored the order, and submits it while the board runs",
                    Map.of("replica_index", Integer.toString(replicaIndex)));
              }
              return handler.handle(request);
            });
    return request -> (isStored(request.getBody()) ? storingHandler : handler).handle(request);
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
  private boolean skipsReceipt(Request request, QuorumEntry entry) {
    return request.getQueryParameter("wait").equals(Optional.of("false"))
        && !awaitsPredecessor(entry);
  }

  /** Returns whether {@code entry}, encoded in {@code bytes}, is now pending and on disk. */
  private boolean storeEntry(QuorumEntry entry, byte[] bytes) {
    if (!addEntry(entry)) {
      return false;
    }
    if (!hashContent(entry).equals(storedContents.get(getFile(entry)))) {
      try {
        DurableFiles.createDirectories(directory);
        DurableFiles.writeFile(getFile(entry), bytes);
        storedContents.put(getFile(entry), hashContent(entry));
      } catch (IOException exception) {
        if (!board.isReady()) {
          throw new UncheckedIOException("cannot store the order", exception);
        }
        LOGGER.warn("cannot store the order, so it goes to the board alone", exception);
        return false;
      }
    }
    return true;
  }

  /** Returns the entry if a quorum has signed it, and it is valid now or may become so. */
  private Optional<QuorumEntry> verifyEntry(byte[] bytes) {
    if (!isStored(bytes) || !state.preverify(List.of(bytes)).isEmpty()) {
      return Optional.empty();
    }
    QuorumEntry entry = (QuorumEntry) ElectionEntry.fromEntry(bytes);
    ElectionSnapshot snapshot = state.getSnapshot();
    Schedule schedule = snapshot.schedule();
    long timeMs = snapshot.clock().timeMs();
    try {
      if (entry instanceof RescheduleEntry(Reschedule reschedule, _)) {
        schedule.withReschedule(reschedule, timeMs, snapshot.manifest());
      } else if (entry instanceof EmbargoExtensionEntry(long embargoTimeMs, _)) {
        schedule.withEmbargoExtension(embargoTimeMs, timeMs, snapshot.manifest().getRules());
      }
      return Optional.of(entry).filter(_ -> snapshot.getPhase().compareTo(Phase.EMBARGOED) <= 0);
    } catch (RejectedEntryException exception) {
      return exception.getRejection().isPermanent() ? Optional.empty() : Optional.of(entry);
    }
  }

  /** Returns whether the order in {@code entry} is the one kept for its file. */
  private boolean addEntry(QuorumEntry entry) {
    QuorumEntry previous = entries.get(getFileName(entry));
    if (previous != null && getEndTimeMs(previous) >= getEndTimeMs(entry)) {
      return hashContent(previous).equals(hashContent(entry));
    }
    entries.put(getFileName(entry), entry);
    return true;
  }

  private void submitFirstEntry() {
    unreadFiles.removeIf(this::loadEntry);
    Optional<QuorumEntry> first =
        entries.values().stream().filter(entry -> !awaitsPredecessor(entry)).findFirst();
    if (first.isPresent() && submission.isDone() && board.isReady()) {
      QuorumEntry entry = first.get();
      submission =
          board
              .submit(Entry.of(entry.toEntry()))
              .orTimeout(EntryAdmission.BOARD_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
              .thenAcceptAsync(result -> handleResult(entry, result), executor);
    }
  }

  /** The board would refuse such an entry as premature, and every refusal deletes it. */
  private boolean awaitsPredecessor(QuorumEntry entry) {
    Schedule schedule = state.getSnapshot().schedule();
    return entry instanceof RescheduleEntry(Reschedule reschedule, _)
        && !schedule.hasClosed()
        && reschedule.sequenceNumber() > schedule.rescheduleCount();
  }

  private void handleResult(QuorumEntry entry, SubmissionResult result) {
    switch (result) {
      case SubmissionResult.Logged _ -> removeEntry(entry);
      case SubmissionResult.Rejected rejected -> {
        LOGGER.warn(
            "the pending order {} is refused: {}", getFile(entry), rejected.rejection().message());
        removeEntry(entry);
      }
      case SubmissionResult.Overloaded _, SubmissionResult.Unavailable _ -> {}
    }
  }

  private void removeEntry(QuorumEntry entry) {
    if (entries.remove(getFileName(entry), entry)) {
      storedContents.remove(getFile(entry));
      try {
        Files.deleteIfExists(getFile(entry));
      } catch (IOException exception) {
        LOGGER.warn("cannot delete {}", getFile(entry), exception);
      }
    }
  }

  private boolean isStored(byte[] entry) {
    return Orders.isStored(entry, state.getSnapshot().manifest().getRules());
  }

  /** Equal orders can have different signers. */
  private Hash hashContent(QuorumEntry entry) {
    return Hash.compute(entry.buildSignedMessage(state.getSnapshot().manifest()));
  }

  private Path getFile(QuorumEntry entry) {
    return directory.resolve(getFileName(entry));
  }

  private static String getFileName(QuorumEntry entry) {
    if (entry instanceof RescheduleEntry(Reschedule reschedule, _)) {
      return Integer.toString(reschedule.sequenceNumber());
    }
    return entry instanceof EmbargoExtensionEntry ? EMBARGO_FILE_NAME : CANCELLATION_FILE_NAME;
  }

  /** Returns the new closing time or embargo time. A cancellation never ends. */
  static long getEndTimeMs(QuorumEntry entry) {
    if (entry instanceof RescheduleEntry(Reschedule reschedule, _)) {
      return reschedule.closingTimeMs();
    }
    return entry instanceof EmbargoExtensionEntry(long timeMs, _) ? timeMs : Long.MAX_VALUE;
  }
}
