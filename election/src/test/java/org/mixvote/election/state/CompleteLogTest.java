package org.mixvote.election.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.election.participant.TrusteeId.ofMixer;
import static org.mixvote.election.participant.TrusteeId.ofReplica;
import static org.mixvote.election.state.Scenarios.ELECTION;
import static org.mixvote.election.state.Scenarios.MANIFEST;
import static org.mixvote.election.state.Scenarios.MIXERS;
import static org.mixvote.election.state.Scenarios.PLACEHOLDERS;
import static org.mixvote.election.state.Scenarios.REPLICAS;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_CONTENT;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_PROOF;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_SIGNATURE;
import static org.mixvote.election.state.rejection.RejectionCode.MALFORMED;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.AccusationMessage;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.DealMessage;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.entry.ResultMessage;
import org.mixvote.election.entry.TrusteeEntry;
import org.mixvote.election.state.rejection.Rejection;
import org.mixvote.election.state.time.Schedule;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.entry.LogEntries;
import org.mixvote.tlog.entry.RejoinNonce;
import org.mixvote.tlog.entry.Tick;

/** Properties of every entry type, on one log that runs from the ceremony to the result. */
class CompleteLogTest {
  private static final List<byte[]> LOG = createLog();

  @Test
  void everyEntryTypeRoundTrips() {
    List<byte[]> entries =
        LOG.stream().filter(entry -> entry[0] >= LogEntries.FIRST_APPLICATION_TYPE).toList();
    assertThat(entries.stream().map(entry -> entry[0]).distinct()).hasSize(17);
    entries.forEach(entry -> assertThat(ElectionEntry.fromEntry(entry).toEntry()).isEqualTo(entry));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 1000})
  void outcomeDoesNotDependOnTheRunLength(int runLength) {
    ElectionState state = new ElectionState(MANIFEST, ELECTION.getRoll());
    for (int index = 0; index < LOG.size(); index += runLength) {
      state.verifyAndApply(LOG.subList(index, Math.min(LOG.size(), index + runLength)));
      assertThat(state.getSnapshot().getWaiting().sinceTimeMs())
          .isBetween(1L, state.getSnapshot().clock().timeMs());
    }
    assertThat(state.getSnapshot().getTally()).contains(Scenarios.createTally(3, 0));
  }

  @Test
  void noElectionEntryIsValidTwice() {
    ElectionState state = new ElectionState(MANIFEST, ELECTION.getRoll());
    List<byte[]> logged = new ArrayList<>();
    for (byte[] entry : LOG) {
      state.verifyAndApply(List.of(entry));
      if (entry[0] >= LogEntries.FIRST_APPLICATION_TYPE) {
        logged.add(entry);
      }
      // While polls are suspended, no ballot is refused finally.
      boolean isSuspended = state.getSnapshot().schedule().isSuspended();
      logged.forEach(
          replayed ->
              assertThat(state.beginSpeculation().tryAppend(replayed).map(Rejection::isPermanent))
                  .contains(!(isSuspended && BallotEntry.isBallot(replayed))));
    }
  }

  @Test
  void noSignedEntryVerifiesInARehearsalWithTheSameKeys() {
    ElectionDriver rehearsal =
        new ElectionDriver(Scenarios.createElection(builder -> builder.setRehearsal(true)));
    rehearsal.openPolls();
    List<byte[]> signed = LOG.stream().filter(entry -> entry[0] != Tick.TYPE).toList();
    assertThat(new ElectionDriver(ELECTION, LOG).getState().preverify(signed)).isEmpty();
    assertThat(rehearsal.getState().preverify(signed).values())
        .hasSize(signed.size())
        .allSatisfy(
            rejection -> assertThat(rejection.code()).isIn(INVALID_SIGNATURE, INVALID_PROOF));
  }

  @Test
  void noTrusteeEntryIsValidInAnotherLogOfTheSameManifest() {
    ElectionState otherLog = new ElectionState(MANIFEST, ELECTION.getRoll());
    long firstTimeMs = Tick.fromEntry(LOG.getFirst()).timeMillis();
    otherLog.verifyAndApply(List.of(new Tick(firstTimeMs + 1).toEntry()));
    assertThat(LOG.stream().filter(TrusteeEntry::isTrusteeEntry))
        .isNotEmpty()
        .map(entry -> otherLog.beginSpeculation().tryAppend(entry))
        .allSatisfy(
            rejection -> {
              assertThat(rejection.map(Rejection::code)).contains(INVALID_CONTENT);
              assertThat(rejection.orElseThrow().message()).startsWith("firstEntryHash is");
            });
  }

  @Test
  void entryCannotClaimAnotherAuthor() {
    ElectionDriver driver = Scenarios.startClosed();
    TrusteeEntry entry =
        TrusteeEntry.sign(
            MANIFEST,
            ELECTION.getFirstEntryHash(),
            ELECTION.getKey(ofMixer(0)),
            PLACEHOLDERS.createReady(ofMixer(0), 1));
    assertThat(driver.findRejection(entry)).isEmpty();
    Map.of(ofMixer(1), INVALID_SIGNATURE, ofReplica(0), INVALID_SIGNATURE, ofMixer(5), MALFORMED)
        .forEach(
            (author, code) ->
                assertThat(
                        driver.findRejection(
                            new TrusteeEntry(
                                author,
                                entry.message(),
                                entry.firstEntryHash(),
                                entry.signature())))
                    .contains(code));
  }

  @Test
  void damagedEntryOfEveryTypeIsRejected() {
    ElectionState state = new ElectionState(MANIFEST, ELECTION.getRoll());
    Set<Byte> testedTypes = new HashSet<>();
    for (byte[] entry : LOG) {
      if (entry[0] != Tick.TYPE && testedTypes.add(entry[0])) {
        for (byte[] damaged : createDamagedCopies(entry)) {
          assertThat(state.beginSpeculation().tryAppend(damaged).orElseThrow().code())
              .isIn(MALFORMED, INVALID_SIGNATURE, INVALID_PROOF);
        }
      }
      state.verifyAndApply(List.of(entry));
    }
  }

  @Test
  void whateverDecodesIsCanonical() {
    Map<Byte, byte[]> entriesByType = new HashMap<>();
    LOG.forEach(entry -> entriesByType.put(entry[0], entry));
    for (byte[] entry : entriesByType.values()) {
      for (byte[] damaged : createDamagedCopies(entry)) {
        if (DecodedEntry.decode(damaged) instanceof DecodedEntry.OfElection decoded) {
          assertThat(decoded.entry().toEntry()).isEqualTo(damaged);
        }
      }
    }
  }

  private static List<byte[]> createDamagedCopies(byte[] entry) {
    List<byte[]> copies = new ArrayList<>();
    for (int length :
        List.of(0, 1, 3, entry.length / 2, entry.length - 1, entry.length + 1, 70_000)) {
      copies.add(Arrays.copyOf(entry, length));
    }
    Random random = new Random(entry[0]);
    for (int offset = 0; offset < entry.length; offset += offset < 16 ? 1 : 7) {
      byte[] copy = entry.clone();
      copy[offset] = (byte) (copy[offset] ^ (1 << random.nextInt(8)));
      copies.add(copy);
    }
    return copies;
  }

  private static List<byte[]> createLog() {
    ElectionDriver driver = new ElectionDriver(ELECTION);
    DealMessage cheatingDeal = ELECTION.createCheatingDeal(ofMixer(4));
    driver.postMessage(ofMixer(4), cheatingDeal);
    driver.postMessage(ofMixer(0), ELECTION.createComplaint(ofMixer(0), 4, cheatingDeal.deal()));
    driver.openPolls();
    driver.appendEntry(
        RejoinNonce.sign(
                MANIFEST.getElectionId(),
                0,
                Hash.compute(),
                ELECTION.getKey(ofReplica(0)).getSigningKey())
            .toEntry());
    Schedule schedule = driver.getSnapshot().schedule();
    driver.appendEntry(
        ELECTION.signReschedule(
            new Reschedule(0, schedule.openingTimeMs(), schedule.closingTimeMs() + 1)));
    driver.appendEntry(ELECTION.createReissue(5, 0, 1));
    MIXERS.forEach(mixer -> driver.decideCommitment(mixer, true));
    driver.castBallot(0, 2);
    IntStream.range(0, Scenarios.BALLOT_COUNT).forEach(index -> driver.castBallot(index, 1));
    driver.appendTick(schedule.closingTimeMs() + 1);
    driver.appendEntry(ELECTION.signCloseConfirmation(schedule.closingTimeMs() + 1));
    driver.postReady(ofMixer(0));
    driver.expireLease();
    driver.completeSteps(MIXERS);
    Hash listHash = driver.getSnapshot().getSealedListHash().orElseThrow();
    PLACEHOLDERS.postDecryption(driver, driver.getSnapshot().manifest().getTrustees());
    BlobReference points =
        driver
            .getSnapshot()
            .count()
            .findShare(ofMixer(0))
            .orElseThrow()
            .message()
            .shards()
            .getFirst()
            .points();
    driver.postMessage(
        REPLICAS.getFirst(),
        new AccusationMessage(ofMixer(0), 0, ELECTION.acknowledgeBlob(points)));
    REPLICAS
        .subList(0, 5)
        .forEach(
            replica ->
                driver.postMessage(
                    replica, new ResultMessage(listHash, Scenarios.createTally(3, 0))));
    return driver.getLog();
  }
}
