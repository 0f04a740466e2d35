package org.mixvote.client.board;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.mixvote.audit.source.BoardCopy;
import org.mixvote.audit.source.BoardReader;
import org.mixvote.audit.source.DirectoryCopy;
import org.mixvote.audit.source.ItemLoader;
import org.mixvote.audit.source.LogSelection.Candidate;
import org.mixvote.audit.source.Prefetcher;
import org.mixvote.common.ByteReader;
import org.mixvote.common.Hash;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.merkle.PrefixProof;
import org.mixvote.transport.Futures;
import org.mixvote.transport.http.DownloadRetrier;
import org.mixvote.transport.http.DownloadRetrier.Attempt;
import org.mixvote.transport.http.HttpStatusException;

/**
 * Reads a board from an archive directory, static mirrors or replicas, trusting none of them.
 * Blocking and thread-safe.
 */
public final class BoardSource extends BoardReader implements AutoCloseable {
  /**
   * The chunks of two segments of a ciphertext list, or 69 MB, so that one segment arrives while
   * the other is multiplied.
   */
  private static final int PREFETCHED_ITEM_COUNT = 128;

  private static final int DIRECTORY_LOAD_COUNT = 16;

  /** At a round trip of 40 ms, this many entry bundles fill 900 Mbit/s. */
  private static final int MAXIMUM_NODE_LOAD_COUNT = 64;

  private static final Duration STRAGGLER_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAXIMUM_OVERLOAD_ATTEMPT_COUNT = 30;
  private static final int MAXIMUM_NETWORK_ATTEMPT_COUNT = 2;

  private final ServerPool<BoardCopy> copies;
  private final List<BoardCopy> members;
  private final Optional<Path> directory;

  private final Optional<BoardCopy> cache;
  private final Optional<CopyPoller<Candidate>> poller;

  /** Present if a copy is at a public URL, whose server may impose long waits. */
  private final Optional<DownloadRetrier> retrier;

  /**
   * How many copies may claim an overload without causing a retry. It is 0 unless the copies are a
   * node's replicas, of which all but these are intact.
   */
  private final int faultCount;

  private BoardSource(
      ServerPool<BoardCopy> copies,
      List<BoardCopy> members,
      Optional<Path> directory,
      Optional<BoardCopy> cache,
      Optional<CopyPoller<Candidate>> poller,
      int faultCount) {
    this.faultCount = faultCount;
    this.copies = copies;
    this.members = members;
    this.directory = directory;
    this.cache = cache;
    this.poller = poller;
    this.retrier =
        members.stream()
                .anyMatch(copy -> copy instanceof HttpCopy http && http.downloader() != null)
            ? Optional.of(new DownloadRetrier())
            : Optional.empty();
  }

  public static BoardSource openDirectory(Path directory) {
    return fromCopies(List.of(new DirectoryCopy(directory)));
  }

  public static BoardSource openUrls(Vertx vertx, List<URI> urls) {
    return fromCopies(openCopies(vertx, urls));
  }

  public static List<BoardCopy> openCopies(Vertx vertx, List<URI> urls) {
    return List.copyOf(HttpCopy.openUrls(vertx, urls));
  }

  public static BoardSource fromCopies(List<? extends BoardCopy> copies) {
    return fromCopies(copies, 0);
  }

  static BoardSource fromCopies(List<? extends BoardCopy> copies, int faultCount) {
    List<BoardCopy> members = List.copyOf(copies);
    return new BoardSource(
        new ServerPool<>(members),
        members,
        members.size() == 1 && members.getFirst() instanceof DirectoryCopy(Path directory)
            ? Optional.of(directory)
            : Optional.empty(),
        Optional.empty(),
        Optional.empty(),
        faultCount);
  }

  /**
   * Returns a view that takes each immutable resource from the archive {@code cacheDirectory} if it
   * is intact there. The view shares this source's connections.
   */
  public BoardSource withCache(Path cacheDirectory) {
    return new BoardSource(
        copies,
        members,
        directory,
        Optional.of(new DirectoryCopy(cacheDirectory)),
        poller,
        faultCount);
  }

  /**
   * Returns a view for a reader that selects the log repeatedly. Until {@link #stopSkippingCopies},
   * only its first selection waits for a silent copy. The view shares this source's connections.
   */
  public BoardSource withPolling() {
    return new BoardSource(
        copies,
        members,
        directory,
        cache,
        Optional.of(new CopyPoller<>(members, STRAGGLER_TIMEOUT)),
        faultCount);
  }

  @Override
  public Optional<Path> getDirectory() {
    return directory;
  }

  /**
   * Returns the root of the first {@code size} entries under {@code checkpoint}, from a replica.
   */
  public Hash readRoot(long size, CertifiedCheckpoint checkpoint) throws IOException {
    Objects.checkFromToIndex(0, size, checkpoint.getSize());
    if (size == checkpoint.getSize()) {
      return checkpoint.getRoot();
    }
    return readResource(
        BoardPaths.PREFIX_PROOF + "?size=" + size + "&log_size=" + checkpoint.getSize(),
        PrefixProof.MAXIMUM_BYTE_COUNT,
        bytes -> {
          PrefixProof proof = ByteReader.decodeFully(bytes, PrefixProof::decode);
          proof.verify(size, checkpoint.getSize(), checkpoint.getRoot());
          return proof.root();
        });
  }

  @Override
  public Blob openBlob(BlobReference reference) throws IOException {
    return new PrefetchingBlob(readDescriptor(reference), this::readChunk);
  }

  @Override
  public void close() {
    members.forEach(BoardCopy::close);
  }

  ServerPool<BoardCopy> getCopies() {
    return copies;
  }

  @Override
  protected <T> T callAnyCopy(CopyCall<T> call) throws IOException {
    Attempt<T> attempt =
        () ->
            faultCount > 0
                ? copies.callFastest(call::callCopy)
                : copies.callFastestOfAll(call::callCopy);
    return retrier.isPresent()
        ? retrier.get().callWithRetries(attempt)
        : retryCall(attempt, _ -> false);
  }

  @Override
  protected Responses<Candidate> pollCheckpoints(CopyCall<Candidate> call) throws IOException {
    // The retrier acts only when every copy has failed, and so suffices for a single one.
    Duration retryTimeout =
        retrier.isPresent() && members.size() == 1 ? Duration.ZERO : HttpCopy.REQUEST_TIMEOUT;
    Attempt<Responses<Candidate>> attempt =
        () ->
            poller.isPresent() && !poller.get().isStopped()
                ? poller.get().pollCopies(addRetries(call, retryTimeout))
                : callAllCopies(call, retryTimeout);
    return retrier.isPresent() ? retrier.get().callWithRetries(attempt) : attempt.download();
  }

  @Override
  public boolean stopSkippingCopies() {
    return poller.isPresent() && poller.get().stopPolling();
  }

  <T> Responses<T> callAllCopies(CopyCall<T> call, Duration retryTimeout) throws IOException {
    return copies.callAll(addRetries(call, retryTimeout)::callCopy);
  }

  /**
   * Retries each copy as if it were the only one, but starts no attempt after {@code retryTimeout}.
   */
  private <T> CopyCall<T> addRetries(CopyCall<T> call, Duration retryTimeout) {
    long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
    return copy ->
        retryCall(
            () -> call.callCopy(copy),
            delay -> System.nanoTime() + delay.toNanos() - deadlineNanos >= 0);
  }

  @Override
  protected <T> Prefetcher<T> createPrefetcher(int itemCount, ItemLoader<T> loader) {
    return new BufferingPrefetcher<>(itemCount, PREFETCHED_ITEM_COUNT, getLoadCount(), loader);
  }

  private int getLoadCount() {
    if (retrier.isPresent()) {
      return HttpCopy.PUBLIC_CONNECTION_COUNT;
    }
    return members.stream().anyMatch(HttpCopy.class::isInstance)
        ? Math.min(MAXIMUM_NODE_LOAD_COUNT, members.size() * BoardConnection.MAXIMUM_REQUEST_COUNT)
        : DIRECTORY_LOAD_COUNT;
  }

  @Override
  protected <T> T callCacheOrAnyCopy(CopyCall<T> call) throws IOException {
    if (cache.isPresent()) {
      try {
        return call.callCopy(cache.get());
      } catch (IOException _) {
        // The cached file is missing or damaged.
      }
    }
    return callAnyCopy(call);
  }

  /** {@code expiresWithin} tells whether the time for retries ends before a delay does. */
  private <T> T retryCall(Attempt<T> attempt, Predicate<Duration> expiresWithin)
      throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return attempt.download();
      } catch (InterruptedIOException exception) {
        throw exception;
      } catch (IOException exception) {
        Duration delay =
            retrier.isPresent() && exception.getCause() instanceof HttpStatusException status
                ? status.getRetryAfter().orElse(Duration.ZERO)
                : Duration.ZERO;
        if (expiresWithin.test(delay)) {
          throw exception;
        } else if (isOverloaded(exception) && attemptCount < MAXIMUM_OVERLOAD_ATTEMPT_COUNT) {
          Futures.sleep(delay.isZero() ? HttpStatusException.RETRY_AFTER : delay);
        } else if (members.stream().noneMatch(HttpCopy.class::isInstance)
            || attemptCount >= MAXIMUM_NETWORK_ATTEMPT_COUNT) {
          throw exception;
        }
      }
    }
  }

  /** {@code exception} is the failure of one copy, or suppresses those of several. */
  private boolean isOverloaded(IOException exception) {
    return Stream.concat(Stream.of(exception), Arrays.stream(exception.getSuppressed()))
            .filter(
                failure ->
                    failure.getCause() instanceof HttpStatusException status
                        && status.getRetryAfter().isPresent())
            .count()
        > faultCount;
  }
}
