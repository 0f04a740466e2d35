package org.mixvote.replica.api;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpServerOptions;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.mixvote.board.Board;
import org.mixvote.board.state.Entry;
import org.mixvote.common.Hash;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.crypto.ballot.BallotBatchBuilder;
import org.mixvote.crypto.ballot.BallotContext;
import org.mixvote.crypto.ballot.BallotVerifier;
import org.mixvote.crypto.credential.CredentialKey;
import org.mixvote.crypto.credential.VoterCode;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.ElectionState;
import org.mixvote.math.Point;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.tlog.key.SigningKey;
import org.mixvote.transport.BoundedExecutors;
import org.mixvote.transport.Futures;
import org.mixvote.transport.NodeTls;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.HttpListener;
import org.mixvote.transport.http.ListenerLimits;
import org.mixvote.transport.http.Request;
import org.mixvote.transport.http.RequestLimit;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.Router;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the JVM compile the casting path before the first voters arrive. It sends ballots of a
 * made-up election to a private loopback listener, which verifies them and answers with receipts of
 * logged entries. It writes nothing to the board.
 */
public final class CastingWarmUp implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CastingWarmUp.class);

  /** A smaller election never has a load that cold code cannot serve. */
  private static final int MINIMUM_ROLL_SIZE = 10_000;

  /** With fewer cores for each replica of a shared host, the warm-ups run into the polls. */
  private static final int MINIMUM_SHARED_CORE_COUNT = 4;

  /** With this many logged ballots, real traffic has taken over. */
  private static final int WARM_BALLOT_COUNT = 1000;

  private static final int ROUND_COUNT = 600;
  private static final int BALLOT_COUNT = 64;
  private static final String PATH = "/v1/warm-up";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final Board board;
  private final ElectionState state;
  private final AnswerBuilder answers;
  private final SigningKey temporaryKey = SigningKey.generate();
  private final BallotContext context = new BallotContext(Hash.compute(), Point.GENERATOR);
  private final ExecutorService executor =
      BoundedExecutors.create("casting-warm-up", 2, 2 * BALLOT_COUNT);

  CastingWarmUp(Board board, ElectionState state, KeyFile key) {
    this.board = board;
    this.state = state;
    this.answers = new AnswerBuilder(board, new FinalLog(), state.getSnapshot().manifest(), key);
  }

  /** Starts in the background, unless the election is small or replicas share too few cores. */
  public static CastingWarmUp start(
      Vertx vertx, Board board, ElectionState state, KeyFile key, AddressBook addresses) {
    CastingWarmUp warmUp = new CastingWarmUp(board, state, key);
    long hostCount =
        addresses.replicas().stream().map(replica -> replica.consensus().host()).distinct().count();
    if (isWorthwhile(
            state.getSnapshot().manifest().getRollSize(),
            Math.ceilDiv(addresses.replicas().size(), (int) hostCount),
            Runtime.getRuntime().availableProcessors())
        && warmUp.isUseful()) {
      warmUp.executor.execute(
          () -> {
            try {
              LOGGER.info(
                  "Warmed up the casting path with {} requests",
                  warmUp.runRounds(vertx, ROUND_COUNT));
            } catch (IOException exception) {
              LOGGER.info("The casting warm-up ended early: {}", exception.toString());
            }
          });
    }
    return warmUp;
  }

  static boolean isWorthwhile(int rollSize, int replicasPerHost, int coreCount) {
    return rollSize >= MINIMUM_ROLL_SIZE
        && (replicasPerHost == 1 || coreCount >= MINIMUM_SHARED_CORE_COUNT * replicasPerHost);
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  /** Returns the number of requests that were answered. */
  int runRounds(Vertx vertx, int roundCount) throws IOException {
    Futures.await(board.awaitCertified(1));
    List<Ballot> ballots = buildBallots();
    NodeTls tls = new NodeTls(temporaryKey, state.getSnapshot().manifest().getElectionId());
    HttpServerOptions options =
        tls.configureServer(
            new HttpServerOptions().setHost("127.0.0.1").setPort(0),
            List.of(temporaryKey.getVerifyingKey()));
    Router router =
        new Router()
            .allowCrossOriginRequests()
            .addPost(
                PATH,
                BallotEntry.BYTE_COUNT,
                new RequestLimit("warm_up", 2 * BALLOT_COUNT),
                this::answerRequest);
    HttpListener listener =
        Futures.await(HttpListener.start(vertx, options, router, ListenerLimits.NODE));
    try (HttpEndpoint endpoint =
        HttpEndpoint.openNode(
            vertx,
            URI.create("https://127.0.0.1:" + listener.getPort()),
            tls.configureClient(new HttpClientOptions(), temporaryKey.getVerifyingKey()),
            BALLOT_COUNT)) {
      int requestCount = 0;
      for (int round = 0; round < roundCount && isUseful(); round++) {
        List<Ballot> batch = ballots.subList(0, BALLOT_COUNT - round % BALLOT_COUNT);
        runRound(endpoint, batch);
        requestCount += batch.size();
      }
      return requestCount;
    } finally {
      listener.close();
    }
  }

  private boolean isUseful() {
    ElectionSnapshot snapshot = state.getSnapshot();
    return !snapshot.schedule().hasClosed() && snapshot.turnout().ballotCount() < WARM_BALLOT_COUNT;
  }

  private void runRound(HttpEndpoint endpoint, List<Ballot> batch) throws IOException {
    BallotVerifier verifier = new BallotVerifier(context);
    verifier.verifyAll(batch);
    verifier.verify(batch.getLast());
    List<CompletableFuture<?>> responses = new ArrayList<>();
    for (Ballot ballot : batch) {
      byte[] entry = new BallotEntry(ballot).toEntry();
      responses.add(
          endpoint.post(PATH + "?log_size=1", entry, Receipt.MAXIMUM_BYTE_COUNT, TIMEOUT));
      if (ballot.getRollIndex() % 8 == 0) {
        temporaryKey.getVerifyingKey().verify("warm_up.signature", entry, temporaryKey.sign(entry));
      }
    }
    Futures.await(CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new)));
  }

  private CompletableFuture<Response> answerRequest(Request request) {
    return CompletableFuture.completedFuture(Entry.of(request.getBody()))
        .thenComposeAsync(
            entry -> {
              long logIndex =
                  board
                      .findIndex(entry.getLeafHash())
                      .orElseGet(() -> ThreadLocalRandom.current().nextLong(board.getLogSize()));
              return answers.buildReceiptAnswer(request, logIndex, executor);
            },
            executor);
  }

  private List<Ballot> buildBallots() {
    CredentialKey credential =
        CredentialKey.derive(
            context.electionId(),
            0,
            List.of(VoterCode.derive(SecretSeed.generate(), context.electionId(), 0, 0)));
    return BallotBatchBuilder.buildAll(
        context,
        IntStream.range(0, BALLOT_COUNT)
            .mapToObj(
                index ->
                    new BallotBatchBuilder.Request(
                        index, credential, Point.GENERATOR, Optional.empty()))
            .toList());
  }
}
