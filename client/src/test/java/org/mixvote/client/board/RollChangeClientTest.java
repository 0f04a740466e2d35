package org.mixvote.client.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.mixvote.client.board.RollChangeClient.Result;
import org.mixvote.common.ByteReader;
import org.mixvote.election.entry.RevocationReason;
import org.mixvote.election.json.Json;
import org.mixvote.election.state.rejection.RejectionCode;
import org.mixvote.election.testing.MemoryTree;
import org.mixvote.election.testing.TestElection;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.tlog.merkle.MerkleHash;
import org.mixvote.transport.VertxFactory;

/** Each mock replica names replica 2 as the leader. */
@Timeout(120)
class RollChangeClientTest {
  private static final TestElection ELECTION = new TestElection(4, 1, 2);
  private static final byte[] ENTRY =
      ELECTION.createRevocation(0, 0, RevocationReason.PAPER).toEntry();
  private static final RollChangeReply.Result VOTED =
      new RollChangeReply.Result(null, "already_voted");
  private static final RollChangeReply.Result OVERLOADED =
      new RollChangeReply.Result(null, "overloaded");

  private final Vertx vertx = VertxFactory.createVertx(1);

  @AfterEach
  void closeServers() {
    vertx.close().await();
  }

  @Test
  void falseRefusalOfTheLeaderAndAnotherEntrysReceiptAreIgnored() throws IOException {
    byte[] otherEntry = ELECTION.createRevocation(1, 0, RevocationReason.PAPER).toEntry();

    Result result = submitEntry(createReceipt(otherEntry), OVERLOADED, VOTED, createReceipt(ENTRY));

    assertThat(((Result.Logged) result).receipt().getEntry()).isEqualTo(ENTRY);
  }

  @Test
  void refusalNeedsTheSameCodeFromTwoReplicas() throws IOException {
    assertThat(submitEntry(OVERLOADED, VOTED, VOTED, OVERLOADED))
        .isEqualTo(new Result.Refused(RejectionCode.ALREADY_VOTED));
    assertThatThrownBy(
            () ->
                submitEntry(
                    OVERLOADED,
                    new RollChangeReply.Result(null, "polls_closed"),
                    VOTED,
                    OVERLOADED))
        .hasMessageContaining("1 changes got no final answer");
  }

  @Test
  void oneReplicaCannotDecideARefusal() {
    assertThatThrownBy(() -> submitEntry(VOTED))
        .hasMessageContaining("got 1 replica URLs, expected at least 2");
  }

  @Test
  @ExpectedToFail(
      value = "No state rule keeps a later entry of a run from overtaking an earlier one",
      withExceptions = AssertionError.class)
  void runIsLoggedInRollIndexOrderAlthoughItsFirstEntryIsDelayed() throws IOException {
    List<byte[]> entries =
        List.of(ENTRY, ELECTION.createRevocation(1, 0, RevocationReason.PAPER).toEntry());
    List<byte[]> loggedEntries = new CopyOnWriteArrayList<>();
    AtomicBoolean hasDelayedEntry = new AtomicBoolean();
    Function<byte[], RollChangeReply.Result> logEntry =
        entry -> {
          if (!hasDelayedEntry.getAndSet(true)) {
            return OVERLOADED;
          }
          loggedEntries.add(entry);
          return createReceipt(entry);
        };
    List<URI> urls =
        IntStream.range(0, 4).mapToObj(index -> startReplica(index, logEntry)).toList();

    try (RollChangeClient client =
        new RollChangeClient(vertx, ELECTION.getManifest(), urls, Duration.ZERO)) {
      client.submitEntries(entries, (_, _) -> {});
    }

    assertThat(loggedEntries).containsExactlyElementsOf(entries);
  }

  private Result submitEntry(RollChangeReply.Result... answers) throws IOException {
    List<URI> urls =
        IntStream.range(0, answers.length)
            .mapToObj(index -> startReplica(index, _ -> answers[index]))
            .toList();
    List<Result> results = new ArrayList<>();
    try (RollChangeClient client =
        new RollChangeClient(vertx, ELECTION.getManifest(), urls, Duration.ZERO)) {
      client.submitEntries(List.of(ENTRY), (_, result) -> results.add(result));
    }
    assertThat(results).hasSize(1);
    return results.getFirst();
  }

  private URI startReplica(int index, Function<byte[], RollChangeReply.Result> answerEntry) {
    int port =
        vertx
            .createHttpServer()
            .requestHandler(
                request ->
                    request
                        .body()
                        .onSuccess(
                            body -> {
                              List<RollChangeReply.Result> results =
                                  new ByteReader(body.getBytes())
                                      .readList(
                                          RollChangeReply.MAXIMUM_ENTRY_COUNT,
                                          reader ->
                                              answerEntry.apply(
                                                  reader.readSizedBytes(body.length())));
                              RollChangeReply reply = new RollChangeReply(index, 2, results);
                              request.response().end(Buffer.buffer(Json.encode(reply)));
                            }))
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
    return URI.create("http://127.0.0.1:" + port);
  }

  private static RollChangeReply.Result createReceipt(byte[] entry) {
    MemoryTree tree = new MemoryTree();
    tree.append(MerkleHash.hashLeaf(entry));
    Receipt receipt =
        new Receipt(entry, 0, List.of(), ELECTION.certifyTree(tree, IntStream.range(0, 3)));
    return new RollChangeReply.Result(
        new String(receipt.toText(ELECTION.getManifest().getLogIdentity()), UTF_8), null);
  }
}
