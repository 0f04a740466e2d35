package org.mixvote.replica.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.mixvote.board.blob.BlobStore;
import org.mixvote.common.Hash;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.BlobShape;
import org.mixvote.election.testing.TestElection;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.MemoryBlob;
import org.mixvote.transport.Futures;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.RouteHandler;
import org.mixvote.trustee.relay.Announcements;
import org.mixvote.trustee.relay.BlobRelay;
import org.mixvote.trustee.relay.RelayAssignment;

/** The next holder sends ahead of its lease. */
class EarlyRelayTest extends RelayFixture {
  private static final TrusteeId OBSERVER = TrusteeId.ofMixer(1);

  EarlyRelayTest() {
    super(TestElection.VERSION_4_RULE_SETTINGS);
  }

  @BeforeEach
  void queueNextHolder() {
    driver.postReady(NEXT_HOLDER);
  }

  @Test
  void earlyOutputIsStoredOnlyUnderItsLeaseAndIsNotSentAgain() throws IOException {
    startRelays(Map.of());
    sendAhead(driver.getLease().inputHash(), countReads(OUTPUT));
    for (int index = 0; index < cluster.services.size(); index++) {
      BlobRelay replica = cluster.services.get(index).getRelay();
      assertThat(replica.getEarlyAnnouncements(NEXT_HOLDER).awaitOutput()).isPresent();
      assertReceived(replica);
      BlobStore store = BlobStore.open(directory.resolve("replica-" + index));
      assertThat(store.findDescriptor(OUTPUT.getReference().id())).isEmpty();
    }
    Announcements early = getRelay(OBSERVER).getEarlyAnnouncements(NEXT_HOLDER);
    int earlyChunkCount = sentChunkCount.get();

    driver.expireLease();
    publishState();
    uploadOutput();

    assertThat(getRelay(OBSERVER).getAnnouncements(driver.getLease())).isSameAs(early);
    assertThat(sentChunkCount).hasValue(earlyChunkCount);
  }

  @Test
  void earlyOutputOfAnotherInputIsDiscardedAndDoesNotBlockTheLeasedOne() throws IOException {
    MemoryBlob staleOutput = createBlob(2 * BALLOT_COUNT, 2);
    startRelays(Map.of());
    sendAhead(Hash.compute(), staleOutput);
    assertThat(getRelay(OBSERVER).getEarlyAnnouncements(NEXT_HOLDER).awaitOutput()).isPresent();

    driver.expireLease();
    publishState();
    uploadOutput();

    assertThat(getRelay(OBSERVER).getAnnouncements(driver.getLease()).awaitOutput())
        .contains(OUTPUT.getReference());
    assertReceived(getRelay(OBSERVER));
    assertThatThrownBy(() -> getRelay(OBSERVER).openBlob(staleOutput.getReference(), NO_BOARD))
        .hasMessageContaining("without logging it");
  }

  @Test
  void onlyTheNextHolderSendsAheadAndOnlyOnce() throws IOException {
    driver.postReady(TrusteeId.ofMixer(3));
    startRelays(Map.of());
    assertRefused(announceBlob(TrusteeId.ofMixer(3), OUTPUT), "no_transfer");

    sendAhead(driver.getLease().inputHash(), OUTPUT);

    assertThat(getRelay(OBSERVER).getEarlyAnnouncements(NEXT_HOLDER).awaitOutput()).isPresent();
    assertRefused(
        announceBlob(NEXT_HOLDER, createBlob(2 * BALLOT_COUNT, 2)), "upload_not_expected");
  }

  @Test
  void onlyTheFirstPreviewCountsUntilTheOutputIsAnnounced() throws IOException {
    startRelays(Map.of());
    Announcements announcements = getRelay(OBSERVER).getEarlyAnnouncements(NEXT_HOLDER);
    Hash firstHash = Hash.compute();
    getRelay(NEXT_HOLDER).previewOutput(OBSERVER, firstHash);
    assertThat(announcements.awaitOutputHash()).contains(firstHash);

    connect(NEXT_HOLDER, OBSERVER)
        .post("/v1/relay/preview", new byte[Hash.BYTE_COUNT], 0, Duration.ofMinutes(1))
        .join();
    assertThat(announcements.awaitOutputHash()).contains(firstHash);

    sendAhead(driver.getLease().inputHash(), OUTPUT);
    assertThat(announcements.awaitOutput()).isPresent();
    assertThat(announcements.awaitOutputHash()).contains(OUTPUT.getReference().id());
  }

  @Test
  void nextHolderCannotDelayTheReadersOfABlobThatIsLoggedAfterItsAnnouncement() throws IOException {
    startRelays(Map.of());
    var _ = announceBlob(NEXT_HOLDER, OUTPUT);
    assertThat(getRelay(OBSERVER).getEarlyAnnouncements(NEXT_HOLDER).awaitOutput()).isPresent();

    loggedBlobs = List.of(OUTPUT.getReference());
    driver.expireLease();
    publishState();

    assertThatThrownBy(() -> getRelay(OBSERVER).openBlob(OUTPUT.getReference(), NO_BOARD))
        .hasMessageContaining("from the board");
  }

  @Test
  void holderCannotDivertTheRequestsForAnEarlyOutputByAnnouncingItToo() throws IOException {
    CompletableFuture<CompletableFuture<Response>> firstResponse = new CompletableFuture<>();
    startRelays(
        Map.of(
            OBSERVER,
            honest ->
                request -> {
                  CompletableFuture<Response> response = honest.handle(request);
                  firstResponse.complete(response);
                  return response;
                }));
    Hash inputHash = driver.getLease().inputHash();
    RelayAssignment withoutObserver =
        new RelayAssignment(inputHash, List.of(OBSERVER), Optional.empty());
    var _ = announceBlob(HOLDER, OUTPUT, withoutObserver);
    assertThat(getRelay(OBSERVER).getAnnouncements(driver.getLease()).awaitOutput()).isPresent();

    sendAhead(inputHash, OUTPUT);

    assertThat(firstResponse.join().join().getBody()).isNotEmpty();
  }

  @Test
  void successorHasNoStripe() throws IOException {
    Set<Long> successorChunks = ConcurrentHashMap.newKeySet();
    startRelays(
        Map.of(
            NEXT_HOLDER,
            honest ->
                request -> {
                  successorChunks.add(request.getLongPathParameter("chunk"));
                  return honest.handle(request);
                }));
    uploadOutput();

    for (BlobRelay mixer : mixers) {
      assertThat(mixer.getAnnouncements(driver.getLease()).awaitOutput()).isPresent();
      assertReceived(mixer);
    }
    assertThat(successorChunks).isEmpty();
  }

  @Test
  void successorGetsItsInputButNotTheWholeProofFromTheHolderAlone() throws Exception {
    Map<TrusteeId, UnaryOperator<RouteHandler>> faults = new HashMap<>();
    election
        .getManifest()
        .getTrustees()
        .forEach(trustee -> faults.put(trustee, _ -> _ -> new CompletableFuture<>()));
    faults.remove(HOLDER);
    startRelays(faults);
    BlobShape shape = BlobShape.ofShuffle(election.getManifest(), BALLOT_COUNT).getLast();
    MemoryBlob reply =
        MemoryBlob.of(shape.recordSize(), new byte[shape.recordSize() * shape.recordCount()]);
    BlobRelay successor = getRelay(NEXT_HOLDER);

    getRelay(HOLDER).sendAhead(driver.getLease().inputHash(), reply);
    assertThat(successor.getAnnouncements(driver.getLease()).awaitReply()).isPresent();
    getRelay(HOLDER).sendAhead(driver.getLease().inputHash(), OUTPUT);
    assertThat(successor.getAnnouncements(driver.getLease()).awaitOutput()).isPresent();
    assertReceived(successor);
    Blob receivedReply = successor.openBlob(reply.getReference(), NO_BOARD);
    driver.expireLease();
    publishState();

    assertThatThrownBy(() -> receivedReply.readChunk(0)).hasMessageContaining("without logging it");
  }

  @Test
  void relayThatFailedOnceGetsNoStripeFromTheNextHolderAndStillReceives() throws IOException {
    MemoryBlob firstOutput = createBlob(2 * BALLOT_COUNT, 2);
    Set<String> requestedBlobIds = ConcurrentHashMap.newKeySet();
    startRelays(
        Map.of(
            OBSERVER,
            _ ->
                request -> {
                  requestedBlobIds.add(request.getPathParameter("id"));
                  throw new HttpStatusException(404, "not_found", "mock");
                }));
    getRelay(HOLDER)
        .uploadBlob(election.getFirstEntryHash(), firstOutput, cluster.connectAsMixer())
        .join();
    for (BlobRelay relay : mixers) {
      assertThat(relay.getAnnouncements(driver.getLease()).awaitOutput()).isPresent();
      relay.openBlob(firstOutput.getReference(), NO_BOARD).readAllBytes();
    }
    driver.expireLease();
    publishState();

    uploadOutput();

    for (BlobRelay relay : mixers) {
      assertThat(relay.getAnnouncements(driver.getLease()).awaitOutput()).isPresent();
      assertReceived(relay);
    }
    assertThat(requestedBlobIds).containsExactly(firstOutput.getReference().id().toHex());
  }

  @Test
  void holderCannotLeaveAllStripesToAFewRelays() {
    startRelays(Map.of());
    RelayAssignment assignment =
        new RelayAssignment(
            driver.getLease().inputHash(),
            election.getManifest().getTrustees().subList(2, 7),
            Optional.empty());

    assertThatThrownBy(() -> Futures.await(announceBlob(HOLDER, OUTPUT, assignment)))
        .hasMessageContaining("5 relays are excluded, expected at most 4");
  }

  private void sendAhead(Hash inputHash, Blob blob) {
    getRelay(NEXT_HOLDER).sendAhead(inputHash, blob);
  }

  private BlobRelay getRelay(TrusteeId mixer) {
    return mixers.get(mixer.index());
  }
}
