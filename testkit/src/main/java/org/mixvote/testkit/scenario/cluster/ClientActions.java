package org.mixvote.testkit.scenario.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Objects;
import java.util.Optional;
import org.mixvote.client.voting.CastOutcome;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.crypto.ballot.BallotContext;
import org.mixvote.crypto.ballot.BallotDraft;
import org.mixvote.crypto.credential.CredentialKey;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.math.Point;
import org.mixvote.rehearsal.ElectionDay;
import org.mixvote.rehearsal.setup.RehearsalElection;
import org.mixvote.testkit.fault.Fault;
import org.mixvote.transport.Futures;

/** The faults that operators and voters perform through the public API. */
record ClientActions(RehearsalElection election, ElectionDay day) {
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);

  void postponeClose(Fault fault) {
    day.postponeClose(Objects.requireNonNull(fault.closeTimeMs()));
  }

  /** Casts each question's first choice with the second counter that gives a curve point. */
  void castMarkedBallot(Fault fault) throws IOException {
    Manifest manifest = election.manifest();
    byte[] encoding =
        manifest
            .getAnswerCodec()
            .encode(Collections.nCopies(manifest.getQuestions().size(), 1))
            .toBytes();
    do {
      encoding[Point.BYTE_COUNT - 1]++;
    } while (Point.tryDecode(encoding).isEmpty());
    int rollIndex = Objects.requireNonNull(fault.voter());
    CredentialKey key =
        CredentialKey.derive(manifest.getNonce(), rollIndex, election.deriveCodes(rollIndex));
    BallotContext context = Futures.await(day.getClient().fetchBallotContext(REQUEST_TIMEOUT));
    Ballot ballot =
        BallotDraft.encrypt(context, Point.decode(encoding)).sign(rollIndex, key, Optional.empty());
    CastOutcome outcome = Futures.await(day.getClient().castBallot(ballot, REQUEST_TIMEOUT));
    if (!(outcome instanceof CastOutcome.Saved)) {
      throw new IOException(
          "the marked ballot of voter %s was not saved: %s".formatted(rollIndex, outcome));
    }
    day.expectInvalidBallot();
  }
}
