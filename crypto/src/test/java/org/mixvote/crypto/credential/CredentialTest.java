package org.mixvote.crypto.credential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.common.ProgressListener.NONE;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.math.Point;

class CredentialTest {
  private static final Hash NONCE = Hash.compute(new byte[] {1});
  private static final int ROLL_SIZE = 20;

  @Test
  void rollHoldsTheKeyOfBothCodesInEitherOrder() {
    byte[] roll = combineParts(createPart(0, ROLL_SIZE), createPart(1, ROLL_SIZE));
    var codes = List.of(deriveCode(1, 7), deriveCode(0, 7));

    assertThat(Arrays.copyOfRange(roll, 7 * 33, 8 * 33))
        .isEqualTo(CredentialKey.derive(NONCE, 7, codes).getPublicKeyBytes())
        .isEqualTo(
            CredentialKey.deriveAll(NONCE, new int[] {7}, _ -> codes.reversed())
                .getFirst()
                .getPublicKeyBytes())
        .isNotEqualTo(CredentialKey.derive(NONCE, 8, codes).getPublicKeyBytes())
        .isNotEqualTo(CredentialKey.derive(Hash.compute(), 7, codes).getPublicKeyBytes())
        .isNotEqualTo(CredentialKey.derive(NONCE, 7, codes.subList(0, 1)).getPublicKeyBytes());
  }

  @Test
  void rejectsKeyThatCancelsAnotherRegistrar() {
    RollPart honest = createPart(1, ROLL_SIZE);
    byte[] keys = honest.getKeys().readRecords(0, ROLL_SIZE);
    Point honestKey =
        Point.multiplyGenerator(deriveCode(0, ROLL_SIZE - 1).deriveKeyPart(NONCE, ROLL_SIZE - 1));
    System.arraycopy(Point.GENERATOR.subtract(honestKey).toBytes(), 0, keys, keys.length - 33, 33);
    var proof = honest.getHeader().possessionProof();
    var forged = new RollPart(proof, RecordSource.wrap(33, keys), Hash.compute(keys));
    var changed = new RollPart(proof, forged.getKeys(), honest.getKeys().computeContentHash());

    assertThatThrownBy(() -> combineParts(createPart(0, ROLL_SIZE), forged))
        .hasMessageStartingWith("roll.registrar_1.possession");
    assertThatThrownBy(() -> combineParts(createPart(0, ROLL_SIZE), changed))
        .hasMessageStartingWith("roll.part_changed");
    assertThat(forged.isCreatedFrom(NONCE, 1, index -> deriveCode(1, index), NONE)).isFalse();
    assertThat(honest.isCreatedFrom(NONCE, 1, index -> deriveCode(1, index), NONE)).isTrue();
  }

  @Test
  void rejectsCopiedPartAndUnequalSizes() {
    var part = createPart(0, ROLL_SIZE);

    assertThatThrownBy(() -> combineParts(part, part))
        .hasMessageStartingWith("roll.registrar_1.possession");
    assertThatThrownBy(() -> combineParts(part, createPart(1, 3)))
        .hasMessageStartingWith("roll.size");
  }

  @Test
  void createsTheSamePartWithAnySegmentSize() {
    assertThat(createPart(0, ROLL_SIZE).getHeader())
        .isEqualTo(
            RollPart.create(NONCE, 0, ROLL_SIZE, index -> deriveCode(0, index), NONE).getHeader());
  }

  @Test
  void namesTheRollIndexOfAnInvalidKey() {
    RollPart part = createPart(0, ROLL_SIZE);
    byte[] keys = part.getKeys().readRecords(0, ROLL_SIZE);
    keys[17 * 33] = 9;
    var proof = part.getHeader().possessionProof();

    assertThatThrownBy(
            () ->
                combineParts(new RollPart(proof, RecordSource.wrap(33, keys), Hash.compute(keys))))
        .hasMessageContaining("no valid point at roll index 17");
  }

  @Test
  void encodesTheKeyCountOfTheLargestRoll() {
    var header = new RollPartHeader(createPart(0, 1).getHeader().possessionProof(), 1 << 26);
    var writer = new ByteWriter();
    header.encode(writer);

    assertThat(writer.toBytes()).hasSize(RollPartHeader.BYTE_COUNT).endsWith(0x84, 0, 0, 0);
    assertThat(ByteReader.decodeFully(writer.toBytes(), RollPartHeader::decode)).isEqualTo(header);
  }

  @Test
  void parsesCodeAsVotersTypeIt() {
    for (int rollIndex = 0; rollIndex < ROLL_SIZE; rollIndex++) {
      String text = deriveCode(0, rollIndex).exposeText();
      String typed =
          "\ufeff "
              + text.toLowerCase(Locale.ROOT)
                  .replace('0', 'o')
                  .replace('1', 'l')
                  .replace("-", "\u00a0–")
              + "\r\n";

      assertThat(text).matches("([0-9A-Z]{4}-){5}[0-9A-Z]{4}");
      assertThat(VoterCode.parse(typed).exposeText()).isEqualTo(text);
    }
  }

  @Test
  void detectsTypingErrors() {
    String text = deriveCode(0, 0).exposeText().replace("-", "");
    for (int index = 0; index < text.length(); index++) {
      var typed = new StringBuilder(text);
      typed.setCharAt(index, text.charAt(index) == 'A' ? 'B' : 'A');
      assertThatThrownBy(() -> VoterCode.parse(typed.toString())).hasMessageContaining("checksum");
    }
    assertThatThrownBy(() -> VoterCode.parse(text.substring(1)))
        .hasMessageContaining("23 characters");
    assertThatThrownBy(() -> VoterCode.parse("?" + text)).hasMessageContaining("character 1");
  }

  private static RollPart createPart(int registrarIndex, int rollSize) {
    return RollPart.create(
        NONCE,
        registrarIndex,
        rollSize,
        rollIndex -> deriveCode(registrarIndex, rollIndex),
        /* segmentSize= */ 7,
        NONE);
  }

  private static byte[] combineParts(RollPart... parts) {
    var roll = new ByteWriter();
    RollPart.combine(NONCE, List.of(parts), /* keysPerChunk= */ 3, /* segmentSize= */ 8, NONE)
        .forEach(roll::writeBytes);
    return roll.toBytes();
  }

  private static VoterCode deriveCode(int registrarIndex, int rollIndex) {
    var seed = SecretSeed.fromBytes(Hash.compute(new byte[registrarIndex]).toBytes());
    return VoterCode.derive(seed, NONCE, rollIndex, 0);
  }
}
