package org.mixvote.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.File;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.bouncycastle.util.BigIntegers;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.mixvote.testkit.history.format.Bytes;
import org.mixvote.testkit.history.format.Fields;
import org.mixvote.testkit.history.format.Group;
import org.mixvote.testkit.history.proof.BayerGrothVerifier;

/** The history checker's verifier on the specification's vectors. */
class BayerGrothVerifierTest {
  private static final File VECTORS = new File("../docs/specification/vectors-bayer-groth.json");

  record Cascade(JsonNode vectors, BayerGrothVerifier verifier) {
    JsonNode getShuffle(int index) {
      return vectors.required("shuffles").required(index);
    }

    /** Returns the failed check of the first shuffle, with the blobs that {@code changes} has. */
    Optional<String> findFailure(JsonNode changes, byte[] proof) {
      return findFailure(
          getShuffle(0),
          readHex(changes.has("input") ? changes : vectors, "input"),
          readHex(changes.has("output") ? changes : getShuffle(0), "output"),
          proof);
    }

    Optional<String> findFailure(JsonNode shuffle, byte[] input, byte[] output, byte[] proof) {
      try {
        verifier.verifyShuffle(readHex(shuffle, "author"), input, output, proof);
        return Optional.empty();
      } catch (IllegalArgumentException exception) {
        return Optional.ofNullable(exception.getMessage());
      }
    }
  }

  static Stream<Named<Cascade>> listCascades() throws IOException {
    JsonNode root = new JsonMapper().readTree(VECTORS);
    return root.required("cascades")
        .valueStream()
        .map(
            cascade -> {
              int ballotCount = cascade.required("N").asInt();
              int roundLimit = cascade.required("round_limit").asInt();
              var verifier =
                  new BayerGrothVerifier(
                      readHex(root, "election_id"),
                      new Fields(readHex(root, "key")).readPoint(),
                      ballotCount,
                      roundLimit);
              return Named.of(
                  "N = " + ballotCount + ", round_limit = " + roundLimit,
                  new Cascade(cascade, verifier));
            });
  }

  @ParameterizedTest
  @MethodSource("listCascades")
  void acceptsEachShuffleOnlyFromItsAuthor(Cascade cascade) {
    byte[] input = readHex(cascade.vectors(), "input");
    for (int index = 0; index < 2; index++) {
      JsonNode shuffle = cascade.getShuffle(index);
      byte[] output = readHex(shuffle, "output");
      byte[] proof = readHex(shuffle, "proof");
      assertThat(cascade.findFailure(shuffle, input, output, proof)).isEmpty();
      assertThat(cascade.findFailure(cascade.getShuffle(1 - index), input, output, proof))
          .isPresent();
      input = output;
    }
  }

  @ParameterizedTest
  @MethodSource("listCascades")
  void namesTheFailedCheckOfEachInvalidVector(Cascade cascade) {
    for (JsonNode invalid : cascade.vectors().required("invalid")) {
      byte[] proof = readHex(invalid.has("proof") ? invalid : cascade.getShuffle(0), "proof");
      if (invalid.has("flipped_proof_byte")) {
        proof[invalid.required("flipped_proof_byte").asInt()] ^= 1;
      }
      assertThat(cascade.findFailure(invalid, proof))
          .as("%s", invalid.path("name"))
          .contains(invalid.required("failed_check").asText());
    }
  }

  @ParameterizedTest
  @MethodSource("listCascades")
  void refusesAChangeToEachFieldOfTheProof(Cascade cascade) {
    int m = cascade.vectors().required("m").asInt();
    int n = cascade.vectors().required("n").asInt();
    int r = cascade.vectors().required("r").asInt();
    int l = m >> r;
    // Section 5, as alternating counts of points and of scalars.
    List<Integer> fieldCounts =
        List.of(
            m > 1 ? 5 * m + 1 : 2, m > 1 ? 2 * n + 3 : 0, 3, 2 * n, 6 * r + l + 3, l * n + l + 3);
    byte[] original = readHex(cascade.getShuffle(0), "proof");
    Fields fields = new Fields(original);
    Set<String> failedChecks = new HashSet<>();
    for (int part = 0; part < fieldCounts.size(); part++) {
      for (int count = 0; count < fieldCounts.get(part); count++) {
        int offset = original.length - fields.countRemainingBytes();
        byte[] replacement =
            part % 2 == 0
                ? Group.encodePoints(List.of(fields.readPoint().add(Group.GENERATOR)))
                : BigIntegers.asUnsignedByteArray(32, fields.readScalar().add(BigInteger.ONE));
        byte[] proof = ByteBuffer.wrap(original.clone()).put(offset, replacement).array();
        Optional<String> failure = cascade.findFailure(cascade.vectors(), proof);
        assertThat(failure).as("the field at offset %s", offset).isPresent();
        failedChecks.add(failure.orElseThrow());
      }
    }
    assertThat(fields.countRemainingBytes()).isLessThan(32);
    assertThat(failedChecks)
        .contains("product.opening", "product.chain", "base.mask", "base.opening", "list.sum")
        .hasSize(m > 1 ? 8 : 5);
  }

  private static byte[] readHex(JsonNode node, String key) {
    return Bytes.fromHex(node.required(key).asText());
  }
}
