package org.mixvote.client.voting;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.mixvote.client.query.Rollback;
import org.mixvote.client.statement.CredentialStatement;
import org.mixvote.client.statement.SignedStatement;
import org.mixvote.common.ByteReader;
import org.mixvote.common.Hash;
import org.mixvote.crypto.ballot.AnswerCodec;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.crypto.ballot.BallotContext;
import org.mixvote.crypto.ballot.BallotOpening;
import org.mixvote.crypto.ballot.BallotVerifier;
import org.mixvote.crypto.credential.CredentialKey;
import org.mixvote.crypto.credential.VoterCode;
import org.mixvote.crypto.elgamal.Ciphertext;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.state.ballots.LoggedBallot;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;
import org.mixvote.tlog.checkpoint.CheckpointVerifier;

/** Checks the Java client against the vectors that the voting page also passes. */
class ClientVectorsTest {
  record BallotVector(
      int rollIndex,
      List<String> codes,
      List<Integer> answers,
      String randomness,
      String entry,
      String opening,
      String fingerprint,
      String receipt,
      Hash rollbackNonce,
      String trackingCode,
      String statement) {}

  record InvalidReceipt(String name, String error, String receipt) {}

  record Vectors(
      Hash electionId,
      String manifest,
      String electionKey,
      List<BallotVector> ballots,
      List<InvalidReceipt> invalidReceipts) {}

  private final Vectors vectors;
  private final Manifest manifest;
  private final Point electionKey;

  ClientVectorsTest() throws IOException {
    vectors =
        Json.decode(Files.readAllBytes(Path.of("../web/test/client-vectors.json")), Vectors.class);
    manifest = Manifest.decode(vectors.manifest().getBytes(UTF_8), vectors.electionId());
    electionKey = Point.decode(HexFormat.of().parseHex(vectors.electionKey()));
  }

  @Test
  void derivesTheKeysAndCiphertextsAndAcceptsTheProofs() {
    assertThat(vectors.ballots())
        .isNotEmpty()
        .allSatisfy(
            vector -> {
              Ballot ballot = decodeEntry(vector).ballot();
              List<VoterCode> codes = vector.codes().stream().map(VoterCode::parse).toList();
              assertThat(
                      CredentialKey.derive(manifest.getNonce(), vector.rollIndex(), codes)
                          .getPublicKeyBytes())
                  .isEqualTo(ballot.getCredentialKeyBytes());
              Scalar randomness = Scalar.decode(HexFormat.of().parseHex(vector.randomness()));
              assertThat(
                      Ciphertext.encrypt(
                          manifest.getAnswerCodec().encode(vector.answers()),
                          electionKey,
                          randomness))
                  .isEqualTo(
                      ByteReader.decodeFully(ballot.getCiphertextBytes(), Ciphertext::decode));
              new BallotVerifier(new BallotContext(vectors.electionId(), electionKey))
                  .verify(ballot);
            });
  }

  @Test
  void opensBallotsOnlyWithTheirRandomnessAndTheElectionKey() {
    AnswerCodec codec = manifest.getAnswerCodec();
    BallotContext context = new BallotContext(vectors.electionId(), electionKey);
    for (BallotVector vector : vectors.ballots()) {
      BallotOpening opening = BallotOpening.parse(vector.opening(), vectors.electionId(), 2);
      assertThat(opening.answers()).isEqualTo(vector.answers());
      assertThat(opening.computeFingerprint(context, codec))
          .isEqualTo(vector.fingerprint())
          .isNotEqualTo(
              new BallotOpening(Scalar.ONE, opening.answers()).computeFingerprint(context, codec))
          .isNotEqualTo(
              opening.computeFingerprint(
                  new BallotContext(vectors.electionId(), Point.GENERATOR), codec));
    }
    assertThatThrownBy(
            () -> new BallotOpening(Scalar.ONE, List.of(9, 0)).computeFingerprint(context, codec))
        .hasMessageStartingWith("challenge.plaintext");
  }

  @Test
  void namesATypingErrorAndAnotherElectionInATestCode() {
    String code = vectors.ballots().getFirst().opening().replace("-", "");
    for (int index = 0; index < code.length(); index++) {
      String mistyped =
          code.substring(0, index)
              + (code.charAt(index) == 'A' ? 'B' : 'A')
              + code.substring(index + 1);
      assertThatThrownBy(() -> BallotOpening.parse(mistyped, vectors.electionId(), 2))
          .hasMessageContaining("typing error");
    }
    assertThatThrownBy(() -> BallotOpening.parse(code, Hash.fromHex("0".repeat(64)), 2))
        .hasMessageContaining("another election");
  }

  @Test
  void verifiesReceiptsAndStatements() {
    for (BallotVector vector : vectors.ballots()) {
      BallotReceipt receipt = BallotReceipt.parse(vector.receipt().getBytes(UTF_8), manifest);
      assertThat(receipt.getBallotHash()).isEqualTo(decodeEntry(vector).computeHash());
      assertThat(receipt.getTrackingCode()).hasToString(vector.trackingCode());
      assertThat(Rollback.computeNonce(receipt.getCheckpoint())).isEqualTo(vector.rollbackNonce());
      SignedStatement signed = SignedStatement.fromBase64(vector.statement());
      signed.verify(new CheckpointVerifier(manifest.getLogIdentity()));
      assertThat(
              ((CredentialStatement) signed.statement())
                  .credentials()
                  .getFirst()
                  .getCurrentBallot())
          .contains(new LoggedBallot(receipt.getBallotHash(), receipt.getLogIndex()));
    }
  }

  @Test
  void refusesInvalidReceipts() {
    assertThat(vectors.invalidReceipts())
        .isNotEmpty()
        .allSatisfy(
            vector ->
                assertThatThrownBy(
                        () -> BallotReceipt.parse(vector.receipt().getBytes(UTF_8), manifest))
                    .as(vector.name())
                    .hasMessageContaining(vector.error()));
  }

  private static BallotEntry decodeEntry(BallotVector vector) {
    return BallotEntry.fromEntry(HexFormat.of().parseHex(vector.entry()));
  }
}
