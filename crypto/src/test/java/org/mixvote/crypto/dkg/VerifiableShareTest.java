package org.mixvote.crypto.dkg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.dkg.VerifiableShare.Ciphertext;
import org.mixvote.crypto.dkg.VerifiableShare.Opening;
import org.mixvote.crypto.dkg.VerifiableShare.Round;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;

class VerifiableShareTest {
  private static final List<Scalar> KEYS = List.of(Scalar.of(11), Scalar.of(13), Scalar.of(17));
  private static final DkgParameters PARAMETERS =
      new DkgParameters(
          Hash.compute(), "mixer", 2, KEYS.stream().map(Point::multiplyGenerator).toList());
  private static final SecretSeed SEED = SecretSeed.fromBytes(new byte[SecretSeed.BYTE_COUNT]);
  private static final int DEALER_INDEX = 0;
  private static final int MEMBER_INDEX = 2;
  private static final Deal DEAL = Deal.create(PARAMETERS, DEALER_INDEX, SEED);
  private static final VerifiableShare SHARE =
      Deal.createVerifiableShare(PARAMETERS, DEALER_INDEX, MEMBER_INDEX, SEED);

  @Test
  void onlyTheRecipientDecryptsTheShareOfTheDeal() {
    SHARE.verify(PARAMETERS, DEALER_INDEX);

    assertThat(SHARE.matchesDeal(DEAL)).isTrue();
    assertThat(SHARE.matchesDeal(Deal.create(PARAMETERS, 1, SEED))).isFalse();
    assertThat(SHARE.decryptShare(PARAMETERS, DEALER_INDEX, KEYS.get(MEMBER_INDEX)))
        .hasValueSatisfying(share -> assertThat(DEAL.isShareValid(MEMBER_INDEX, share)).isTrue());
    assertThat(SHARE.decryptShare(PARAMETERS, DEALER_INDEX, KEYS.get(1))).isEmpty();
  }

  @Test
  void encodingIsDeterministicAndRoundTrips() {
    ByteWriter writer = new ByteWriter();
    Deal.createVerifiableShare(PARAMETERS, DEALER_INDEX, MEMBER_INDEX, SEED).encode(writer);

    assertThat(writer.toBytes()).hasSize(16_579);
    assertThat(ByteReader.decodeFully(writer.toBytes(), VerifiableShare::decode)).isEqualTo(SHARE);
  }

  @Test
  void proofsShareNoSecretWithinOrBetweenRecipients() {
    List<Round> rounds = new ArrayList<>(SHARE.rounds());
    rounds.addAll(Deal.createVerifiableShare(PARAMETERS, DEALER_INDEX, 1, SEED).rounds());
    List<Point> points = new ArrayList<>(List.of(DEAL.ephemeralKey()));
    for (Round round : rounds) {
      points.add(round.unopened().ephemeralKey());
      points.add(Point.multiplyGenerator(round.opening().ephemeralSecret()));
      points.add(Point.multiplyGenerator(round.opening().value()));
      points.add(points.getLast().subtract(SHARE.sharePoint()));
    }

    assertThat(points).doesNotHaveDuplicates();
  }

  @Test
  void recipientNeedsOnlyOneIntactRound() {
    List<Round> rounds =
        new ArrayList<>(
            SHARE.rounds().stream().map(VerifiableShareTest::falsifyMaskedValue).toList());
    rounds.set(rounds.size() - 1, SHARE.rounds().getLast());

    assertThat(replaceRounds(rounds).decryptShare(PARAMETERS, DEALER_INDEX, KEYS.get(MEMBER_INDEX)))
        .isPresent();
  }

  @Test
  void everyFieldAndTheWholeStatementAreBound() {
    List<UnaryOperator<Round>> edits =
        List.of(
            VerifiableShareTest::falsifyMaskedValue,
            round ->
                new Round(
                    round.opening(),
                    new Ciphertext(Point.IDENTITY, round.unopened().maskedValue())),
            round ->
                new Round(
                    new Opening(Scalar.ZERO, round.opening().ephemeralSecret()), round.unopened()),
            round ->
                new Round(new Opening(round.opening().value(), Scalar.ZERO), round.unopened()));
    for (UnaryOperator<Round> edit : edits) {
      List<Round> rounds = new ArrayList<>(SHARE.rounds());
      rounds.set(rounds.size() - 1, edit.apply(rounds.getLast()));
      assertRefused(replaceRounds(rounds), DEALER_INDEX, "dkg.share_encryption");
    }
    assertRefused(SHARE, 1, "dkg.share_encryption");
    assertRefused(
        replaceStatement(MEMBER_INDEX, Point.GENERATOR), DEALER_INDEX, "dkg.share_encryption");
    assertRefused(replaceStatement(1, SHARE.sharePoint()), DEALER_INDEX, "dkg.share_encryption");
    assertRefused(replaceStatement(3, SHARE.sharePoint()), DEALER_INDEX, "dkg.share_recipient");
  }

  private static Round falsifyMaskedValue(Round round) {
    return new Round(round.opening(), new Ciphertext(round.unopened().ephemeralKey(), Scalar.ONE));
  }

  private static VerifiableShare replaceRounds(List<Round> rounds) {
    return new VerifiableShare(MEMBER_INDEX, SHARE.sharePoint(), SHARE.challenge(), rounds);
  }

  private static VerifiableShare replaceStatement(int memberIndex, Point sharePoint) {
    return new VerifiableShare(memberIndex, sharePoint, SHARE.challenge(), SHARE.rounds());
  }

  private static void assertRefused(VerifiableShare share, int dealerIndex, String checkName) {
    assertThatThrownBy(() -> share.verify(PARAMETERS, dealerIndex))
        .isInstanceOfSatisfying(
            VerificationException.class,
            failure -> assertThat(failure.getCheckName()).isEqualTo(checkName));
  }
}
