package org.mixvote.tlog.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.tlog.TestReplicas.IDENTITY;
import static org.mixvote.tlog.TestReplicas.KEYS;
import static org.mixvote.tlog.TestReplicas.OTHER_IDENTITY;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.tlog.LeafList;
import org.mixvote.tlog.ReplicaSignature;
import org.mixvote.tlog.merkle.MerkleHash;
import org.mixvote.tlog.merkle.MerkleProofs;

class ReceiptTest {
  private static final byte[] ENTRY = {0x10, 2};

  private final CheckpointVerifier verifier = new CheckpointVerifier(IDENTITY);
  private final Receipt receipt = createReceipt(0, 2, 3, 5, 6);

  @Test
  void textEncodingRoundTrips() {
    Receipt decoded = Receipt.parseText(IDENTITY, receipt.toText(IDENTITY));
    decoded.verifyEntry(verifier, ENTRY);
    assertThat(new String(decoded.toText(IDENTITY), UTF_8))
        .matches(
            "c2sp.org/tlog-proof@v1\nextra EAI=\nindex 2\n(.{44}\n){3}\nmixvote/v1/"
                + IDENTITY.logId()
                + "\n5\n.{44}\n\n(— mixvote/replica/\\d .{92}\n){5}");
  }

  @Test
  void refusesAReceiptForAnotherEntry() {
    assertThatThrownBy(() -> receipt.verifyEntry(verifier, new byte[] {0x10, 3}))
        .hasMessageStartingWith("receipt.entry");
  }

  @Test
  void refusesFewerThanFiveDistinctSignersEvenAfterCachingTheCheckpoint() {
    receipt.verify(verifier);
    assertThatThrownBy(() -> createReceipt(0, 2, 3, 5).verify(verifier))
        .hasMessage("checkpoint.signatures: 4 replica signatures, expected at least 5");
    assertThatThrownBy(() -> createReceipt(2, 2, 2, 2, 2).verify(verifier))
        .hasMessageContaining("not distinct");
  }

  @Test
  void refusesAReceiptOfAnotherLogWithTheSameKeys() {
    assertThatThrownBy(() -> receipt.verify(new CheckpointVerifier(OTHER_IDENTITY)))
        .hasMessageStartingWith("checkpoint.origin");
    Checkpoint relabelled =
        new Checkpoint(OTHER_IDENTITY.logId(), 5, receipt.getCheckpoint().getRoot());
    assertThatThrownBy(
            () ->
                new CertifiedCheckpoint(relabelled, receipt.getCheckpoint().signatures())
                    .verify(OTHER_IDENTITY))
        .hasMessage("checkpoint.signatures: invalid signature of replica 0");
  }

  @Test
  void refusesEveryChangedByteAndEveryTruncation() {
    byte[] text = receipt.toText(IDENTITY);
    for (int offset = 0; offset < text.length; offset++) {
      byte[] changed = text.clone();
      changed[offset] ^= 1;
      for (byte[] altered : List.of(changed, Arrays.copyOf(text, offset))) {
        assertThatThrownBy(
                () -> Receipt.parseText(IDENTITY, altered).verify(verifier), "offset %s", offset)
            .isInstanceOfAny(MalformedDataException.class, VerificationException.class);
      }
    }
  }

  @Test
  void refusesEquivalentButNonCanonicalText() {
    String text = new String(receipt.toText(IDENTITY), UTF_8);
    for (String altered :
        List.of(
            text.replace("index 2", "index 02"),
            text.replace("EAI=", "EAI"),
            text.replace("\n", "\r\n"))) {
      assertThatThrownBy(() -> Receipt.parseText(IDENTITY, altered.getBytes(UTF_8)))
          .hasMessageContaining("not canonical");
    }
  }

  @Test
  void ignoresUnknownKeysAndTheOrderOfSignatureLines() {
    List<String> lines = new ArrayList<>(listSignatureLines(receipt).reversed());
    lines.add(2, lines.getFirst().replace("mixvote/replica/6", "témoin.example/same-key-id"));
    lines.add(lines.getFirst().replace("replica/6", "replica/06"));
    lines.add(lines.getFirst().replace("replica/6", "replica/7"));
    lines.addFirst(formatUnknownLine("mixvote/replica/0", 68));

    Receipt parsed = parseWithLines(lines);

    parsed.verify(verifier);
    assertThat(parsed.toText(IDENTITY)).isEqualTo(receipt.toText(IDENTITY));
  }

  @Test
  void acceptsSixteenPostQuantumCosignatures() {
    List<String> lines = listSignatureLines(receipt);
    IntStream.range(0, 16).forEach(index -> lines.add(formatUnknownLine("witness/" + index, 5004)));

    assertThat(parseWithLines(lines).getCheckpoint()).isEqualTo(receipt.getCheckpoint());

    lines.add(formatUnknownLine("witness/16", 20_000));
    assertThatThrownBy(() -> parseWithLines(lines)).hasMessageEndingWith("at most 131072");
  }

  @Test
  void unknownKeysDoNotCountTowardsTheQuorum() {
    List<String> lines = listSignatureLines(receipt);
    lines.set(0, lines.getFirst().replace("replica/0", "replica/1"));

    assertThatThrownBy(() -> parseWithLines(lines).verify(verifier))
        .hasMessage("checkpoint.signatures: 4 replica signatures, expected at least 5");
  }

  @ParameterizedTest
  @CsvSource({"68, invalid signature of replica 1", "67, 63 bytes", "69, 65 bytes"})
  void refusesAnInvalidSignatureOfAKnownKeyBesideAQuorum(int byteCount, String expectedCause) {
    String field = listSignatureLines(createReceipt(1)).getFirst().split(" ", 3)[2];
    byte[] altered = Arrays.copyOf(Base64.getDecoder().decode(field), byteCount);
    altered[40] ^= 1;
    List<String> lines = listSignatureLines(receipt);
    lines.add("— mixvote/replica/1 " + field);
    parseWithLines(lines).verify(verifier);

    lines.set(5, "— mixvote/replica/1 " + TextReader.encodeBase64(altered));

    assertThatThrownBy(() -> parseWithLines(lines).verify(verifier))
        .hasMessageContaining(expectedCause);
  }

  @ParameterizedTest
  @CsvSource({
    "'- witness AAAAAAA=', starts with",
    "'—  AAAAAAA=', key name",
    "'— wit+ness AAAAAAA=', key name",
    "'— wit\u00a0ness AAAAAAA=', key name",
    "'— wit\u001bness AAAAAAA=', key name",
    "'— witness', key name",
    "'— witness AAAAAA==', 4 bytes",
    "'— witness AAAAAAA', not canonical",
    "'— witness AAAAAAB=', not canonical",
    "'— witness AAAAAAA=\n— witness AAAAAAE=', distinct"
  })
  void refusesAMalformedLineOfAnUnknownKey(String line, String expectedCause) {
    List<String> lines = listSignatureLines(receipt);
    lines.add("— witness AAAAAAA=");
    parseWithLines(lines).verify(verifier);

    lines.set(5, line);

    assertThatThrownBy(() -> parseWithLines(lines)).hasMessageContaining(expectedCause);
  }

  @Test
  void refusesAKeyNameThatIsNotUtf8() {
    String text = new String(receipt.getCheckpoint().toNote(IDENTITY), UTF_8);
    byte[] note = (text + "— w AAAAAAA=\n").getBytes(UTF_8);
    assertThat(CertifiedCheckpoint.parseNote(IDENTITY, note)).isEqualTo(receipt.getCheckpoint());

    note[note.length - "w AAAAAAA=\n".length()] = (byte) 0xff;

    assertThatThrownBy(() -> CertifiedCheckpoint.parseNote(IDENTITY, note))
        .hasMessageContaining("not canonical");
  }

  private Receipt parseWithLines(List<String> signatureLines) {
    String text = new String(receipt.toText(IDENTITY), UTF_8);
    String head = text.substring(0, text.indexOf('—'));
    return Receipt.parseText(
        IDENTITY, (head + String.join("\n", signatureLines) + "\n").getBytes(UTF_8));
  }

  private static List<String> listSignatureLines(Receipt receipt) {
    String text = new String(receipt.toText(IDENTITY), UTF_8);
    return new ArrayList<>(text.substring(text.indexOf('—')).lines().toList());
  }

  private static String formatUnknownLine(String keyName, int byteCount) {
    return "— " + keyName + " " + TextReader.encodeBase64(new byte[byteCount]);
  }

  private static Receipt createReceipt(int... signerIndexes) {
    LeafList tree =
        new LeafList(
            IntStream.range(0, 5)
                .mapToObj(index -> MerkleHash.hashLeaf(new byte[] {0x10, (byte) index}))
                .toList());
    Checkpoint checkpoint = new Checkpoint(IDENTITY.logId(), 5, tree.computeRoot());
    List<ReplicaSignature> signatures =
        Arrays.stream(signerIndexes)
            .mapToObj(index -> checkpoint.sign(index, KEYS.get(index)))
            .toList();
    return new Receipt(
        ENTRY,
        2,
        MerkleProofs.buildInclusionProof(tree, 2, 5),
        new CertifiedCheckpoint(checkpoint, signatures));
  }
}
