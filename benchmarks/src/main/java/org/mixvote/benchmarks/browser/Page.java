package org.mixvote.benchmarks.browser;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * The requests of one release's voting page. Each method is one attempt at a step, and fails where
 * the page would show an error. No signature or proof is verified.
 */
abstract class Page {
  static final Duration NAVIGATION_TIMEOUT = Duration.ofSeconds(30);
  static final Duration QUERY_TIMEOUT = Duration.ofSeconds(25);

  /** A statement has its version, nonce, two log sizes and log id before the checkpoint's size. */
  private static final int STATEMENT_CHECKPOINT_OFFSET = 1 + 32 + 8 + 8 + 32;

  /** The page checks a receipt that took this long. */
  private static final long UNCONFIRMED_DELAY_NANOS = Duration.ofSeconds(6).toNanos();

  final Browser browser;
  private Optional<Origin> documentHost = Optional.empty();
  private long checkpointSize;

  Page(Browser browser) {
    this.browser = browser;
  }

  abstract CompletableFuture<?> loadPage();

  /** Loads the page, and the part {@code partName} if the page has parts. */
  CompletableFuture<?> loadPageWithPart(String partName) {
    return loadPage();
  }

  /** Requests the status that the sign-in form shows. */
  abstract CompletableFuture<?> fetchSchedule();

  abstract CompletableFuture<?> signIn(int rollIndex);

  /** Returns the log index of the ballot's receipt. */
  abstract CompletableFuture<Long> castBallot(byte[] ballot);

  /** Resolves the tracking code of a saved ballot, and looks up its credential. */
  abstract CompletableFuture<?> checkReceipt(long logIndex, byte[] ballot);

  abstract CompletableFuture<?> pollStatus();

  abstract Duration choosePollDelay();

  static int getRollIndex(byte[] ballot) {
    return ByteBuffer.wrap(ballot).getInt(2);
  }

  /** As in Chromium, only a refused TCP connection leads to the next of {@code hosts}. */
  final CompletableFuture<Boolean> loadDocuments(List<Origin> hosts) {
    if (hosts.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    return fetchDocuments(hosts.getFirst())
        .exceptionallyCompose(
            failure ->
                hosts.size() > 1 && Origin.isConnectFailure(failure)
                    ? loadDocuments(hosts.subList(1, hosts.size()))
                    : CompletableFuture.failedFuture(failure));
  }

  /** Fetches the page and its configuration on one connection. */
  private CompletableFuture<Boolean> fetchDocuments(Origin host) {
    CompletableFuture<?> document =
        documentHost.isPresent()
            ? CompletableFuture.completedFuture(true)
            : browser
                .fetchDocument(host, "page", "/", NAVIGATION_TIMEOUT)
                .thenRun(() -> documentHost = Optional.of(host));
    return document
        .thenCompose(
            _ -> browser.fetchDocument(host, "configuration", "/election.json", QUERY_TIMEOUT))
        .thenApply(_ -> true);
  }

  final CompletableFuture<?> fetchPart(String name) {
    return documentHost.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : browser.fetchDocument(documentHost.get(), "part", "/parts/" + name, QUERY_TIMEOUT);
  }

  final Query<Long> createCast(byte[] ballot) {
    return new Query<>(
        "cast",
        appendQuery("/v1/ballots"),
        ballot,
        QUERY_TIMEOUT,
        (exchange, _) -> Optional.of(readReceipt(exchange, ballot)));
  }

  final Query<Long> createReceiptLookup(long logIndex, byte[] ballot) {
    return Query.createLookup(
        "receipt",
        appendQuery("/v1/receipts/" + logIndex),
        (exchange, _) -> Optional.of(readReceipt(exchange, ballot)));
  }

  /** Starts {@code lookup} if {@code cast} succeeds late, and returns the cast's result. */
  static CompletableFuture<Long> confirmLateReceipt(
      CompletableFuture<Long> cast, Supplier<CompletableFuture<?>> lookup) {
    long startNanos = System.nanoTime();
    return cast.whenComplete(
        (_, failure) -> {
          if (failure == null && System.nanoTime() - startNanos >= UNCONFIRMED_DELAY_NANOS) {
            var _ = lookup.get();
          }
        });
  }

  final String appendQuery(String path) {
    byte[] nonce = new byte[32];
    ThreadLocalRandom.current().nextBytes(nonce);
    return path + "?log_size=" + checkpointSize + "&nonce=" + HexFormat.of().formatHex(nonce);
  }

  final void readStatement(String statement) {
    checkpointSize =
        ByteBuffer.wrap(Base64.getDecoder().decode(statement)).getLong(STATEMENT_CHECKPOINT_OFFSET);
  }

  /** Returns the receipt's log index. A count in capitals is a wrong answer. */
  private long readReceipt(Exchange exchange, byte[] expectedBallot) {
    if (exchange.statusCode == 404 || exchange.statusCode == 422) {
      browser.metrics.addCount("BALLOT_REFUSED_OR_ABSENT");
    }
    String[] sections = exchange.requireSuccess().parseJson().getString("receipt").split("\n\n", 3);
    String[] proofLines = sections[0].split("\n", 4);
    if (!proofLines[1].equals("extra " + Base64.getEncoder().encodeToString(expectedBallot))) {
      browser.metrics.addCount("RECEIPT_OF_ANOTHER_ENTRY");
      throw new Exchange.Failure("the receipt has another entry");
    }
    checkpointSize = Long.parseLong(sections[1].split("\n", 3)[1]);
    return Long.parseLong(proofLines[2].substring("index ".length()));
  }
}
