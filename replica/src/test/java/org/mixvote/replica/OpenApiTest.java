package org.mixvote.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.election.participant.TrusteeId.ofMixer;
import static org.mixvote.replica.LocalElection.TIMEOUT;

import io.vertx.openapi.contract.Operation;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.ballot.BallotDraft;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.testing.TestElection;
import org.mixvote.replica.page.VotingPage;
import org.mixvote.tlog.merkle.MerkleHash;

/** Checks a real replica against docs/openapi.yaml. */
@Timeout(300)
class OpenApiTest {
  private static final byte[] EMPTY = new byte[0];
  private static final String UNKNOWN_HASH = Hash.compute().toHex();
  private static final String AHEAD = "?log_size=1000000";

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Set<String> observedResponses = new HashSet<>();
  @TempDir private Path directory;
  private LocalElection local;
  private TestElection election;
  private Replica replica;
  private VoterClient client;
  private URI baseUrl;
  private ApiContract contract;

  @BeforeEach
  void startElection() throws IOException {
    Path page =
        Files.writeString(
            directory.resolve("index.html"),
            "<meta http-equiv=\"Content-Security-Policy\" content=\"default-src 'none'; connect-src *\">"
                + "<script data-part=\"extra\">run()</script>");
    local = new LocalElection(directory, 1);
    replica = local.startReplica(0, Optional.empty(), Optional.of(VotingPage.read(page)));
    local.startMixer();
    election = local.getElection();
    contract = new ApiContract();
    baseUrl = local.openEndpoint(0).getBaseUrl();
    client = local.connectClient();
    client.fetchBallotContext(TIMEOUT).join();
  }

  @AfterEach
  void closeElection() {
    http.close();
    local.close();
    contract.close();
  }

  @Test
  void servesExactlyTheDocumentedRoutesAndResponses() throws Exception {
    assertThat(replica.getPublicRoutes())
        .map(route -> route.replace('*', ':'))
        .containsExactlyInAnyOrderElementsOf(contract.listRoutes());
    castBallots();
    lookUpBallots();
    readStaticFiles();
    get("getSignedStatus", 200);
    assertThat(sendRequest("getCredential", 200, "?collect=true&with_time=true", EMPTY, 0))
        .contains("peer_statements");
    String status = get("getStatus", 200);
    submitRollChanges();
    submitEntries();
    client.waitForOutcome(TIMEOUT).join();
    assertThat(get("getStatus", 200)).contains("\"tally\"", "\"end_time_ms\"");
    assertThat(observedResponses).containsExactlyInAnyOrderElementsOf(contract.listResponses());

    assertStatusRefused(status.replace("\"phase\":\"voting\"", "\"phase\":\"counting\""), "phase");
    assertStatusRefused(status.replace("\"phase\":\"voting\",", ""), "phase");
    assertStatusRefused(
        status.replace("\"roll_size\"", "\"extra_key\":1,\"roll_size\""), "extra_key");
  }

  private void castBallots() throws Exception {
    BallotDraft draft = local.encryptAnswer(client, 1);
    byte[] ballot = signBallot(draft, 0);
    post("castBallot", 400, EMPTY);
    post("castBallot", 409, signBallot(draft, 1));
    post("castBallot", 413, new byte[1025]);
    post("castBallot", 422, signBallot(draft, 40));
    sendRequest("castBallot", 503, AHEAD, ballot);
    post("castBallot", 200, ballot);
    get("findBallot", 200, MerkleHash.hashLeaf(ballot));
    for (int revoteCount = 0; revoteCount < 20; revoteCount++) {
      LocalElection.saveBallot(client, local.buildBallot(client, 0, 1));
    }
    post("castBallot", 429, new BallotEntry(local.buildBallot(client, 0, 1)).toEntry());
  }

  private void lookUpBallots() throws Exception {
    get("findBallot", 400, "x");
    get("findBallot", 404, UNKNOWN_HASH);
    sendRequest("findBallot", 503, AHEAD, EMPTY, UNKNOWN_HASH);
    for (String operationId :
        List.of("findReceipt", "findTime", "getCredential", "getCredentials")) {
      sendRequest(operationId, 200, "?log_size=1&nonce=" + UNKNOWN_HASH, EMPTY, 0, 2);
      get(operationId, 400, "x", 2);
      get(operationId, 404, 1_000_000, 2);
      sendRequest(operationId, 503, AHEAD, EMPTY, 0, 2);
    }
  }

  private void readStaticFiles() throws Exception {
    for (String operationId :
        List.of(
            "getManifest",
            "getCheckpoint",
            "getVotingPage",
            "getVotingPageByName",
            "getCompleteVotingPage",
            "getPageConfiguration")) {
      get(operationId, 200);
    }
    get("getVotingPagePart", 200, "extra");
    get("getVotingPagePart", 404, "other");
    TestElection defaultElection =
        new TestElection(
            4,
            1,
            1,
            builder ->
                builder.setRuleSettings(RuleSettings.createDefault(TestElection.OPENING_TIME)));
    contract.validateResponse(
        "getManifest",
        200,
        Map.of("content-type", "application/json"),
        defaultElection.getManifest().toBytes());
    get("getTile", 200, "entries/000.p/1");
    get("getTile", 400, "entries/0");
    get("getTile", 404, "0/x001/000");
    for (String operationId : List.of("getDescriptor", "getChunk")) {
      get(operationId, 200, election.getManifest().getRollReference().id(), 0);
      get(operationId, 400, "x", 0);
      get(operationId, 404, UNKNOWN_HASH, 0);
    }
    sendRequest("getPrefixProof", 200, "?size=1&log_size=2", EMPTY);
    sendRequest("getPrefixProof", 400, "?size=2&log_size=1", EMPTY);
    sendRequest("getPrefixProof", 503, AHEAD, EMPTY);
    sendRequest("getSegment", 200, "?start=1", EMPTY);
    sendRequest("getSegment", 400, "?start=x", EMPTY);
  }

  private void submitRollChanges() throws Exception {
    byte[] valid = election.createReissue(39, 0, 1).toEntry();
    byte[] beyondRoll = election.createReissue(40, 0, 1).toEntry();
    byte[] run = encodeRun(List.of(valid, beyondRoll));
    post("submitRollChanges", 400, encodeRun(List.of(beyondRoll, valid)));
    post("submitRollChanges", 413, new byte[65_537]);
    sendRequest("submitRollChanges", 503, AHEAD, run);
    assertThat(sendRequest("submitRollChanges", 200, "", run))
        .contains("tlog-proof", "{\"error\":\"not_on_roll\"}]");
  }

  private static byte[] encodeRun(List<byte[]> entries) {
    return new ByteWriter().writeList(entries, ByteWriter::writeSizedBytes).toBytes();
  }

  /** The last entry closes the polls. */
  private void submitEntries() throws Exception {
    byte[] close = election.signReschedule(new Reschedule(0, 0, 0)).toEntry();
    post("submitEntry", 400, EMPTY);
    post("submitEntry", 403, election.signEntry(ofMixer(0), election.createDeal(ofMixer(0))));
    post("submitEntry", 409, election.signReschedule(new Reschedule(1, 0, 0)).toEntry());
    post("submitEntry", 413, new byte[8193]);
    post("submitEntry", 422, election.createReissue(40, 0, 1).toEntry());
    sendRequest("submitEntry", 503, AHEAD, close);
    post("submitEntry", 200, close);
  }

  private byte[] signBallot(BallotDraft draft, int rollIndex) {
    return new BallotEntry(draft.sign(rollIndex, election.getCredential(0), Optional.empty()))
        .toEntry();
  }

  private void assertStatusRefused(String body, String expectedKey) {
    assertThatThrownBy(
            () ->
                contract.validateResponse(
                    "getStatus",
                    200,
                    Map.of("content-type", "application/json"),
                    body.getBytes(UTF_8)))
        .hasStackTraceContaining(expectedKey);
  }

  private String get(String operationId, int expectedStatus, Object... pathValues)
      throws Exception {
    return sendRequest(operationId, expectedStatus, "", EMPTY, pathValues);
  }

  private void post(String operationId, int expectedStatus, byte[] body) throws Exception {
    sendRequest(operationId, expectedStatus, "", body);
  }

  /** Builds the request from the documented method and path, and validates the response. */
  private String sendRequest(
      String operationId, int expectedStatus, String query, byte[] body, Object... pathValues)
      throws Exception {
    Operation operation = contract.getOperation(operationId);
    String path = operation.getOpenAPIPath().replaceAll("\\{\\w+}", "%s").formatted(pathValues);
    HttpRequest request =
        HttpRequest.newBuilder(baseUrl.resolve(path + query))
            .method(operation.getHttpMethod().name(), HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    HttpResponse<byte[]> response = http.send(request, HttpResponse.BodyHandlers.ofByteArray());
    String text = new String(response.body(), UTF_8);
    assertThat(response.statusCode()).as("%s: %s", request, text).isEqualTo(expectedStatus);
    Map<String, String> headers = new HashMap<>();
    response.headers().map().forEach((name, values) -> headers.put(name, values.getFirst()));
    contract.validateResponse(operationId, expectedStatus, headers, response.body());
    observedResponses.add(operationId + " " + expectedStatus);
    return text;
  }
}
