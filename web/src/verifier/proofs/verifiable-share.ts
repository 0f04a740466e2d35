/** A share that its recipient can provably decrypt: docs/specification/ceremony.md. */
import {
  type ByteReader,
  computeHash,
  encodeUint,
  equalBytes,
  HASH_BYTE_COUNT,
  requireCheck,
} from "../../protocol/encoding";
import {
  encodePoint,
  encodeScalar,
  GENERATOR,
  readScalar,
  reduceToScalar,
  SCALAR_FIELD,
} from "../../protocol/group";
import type { Trustee } from "../election";
import { readPoint } from "../math/points";
import { encodePrefix } from "./key-generation";

const ROUND_COUNT = 128;

export type VerifiableShare = ReturnType<typeof readVerifiableShare>;

export function readVerifiableShare(reader: ByteReader) {
  return {
    memberIndex: reader.readUint(2),
    sharePoint: readPoint(reader),
    challenge: reader.readBytes(HASH_BYTE_COUNT),
    rounds: Array.from({ length: ROUND_COUNT }, () => ({
      value: readScalar(reader),
      ephemeralSecret: readScalar(reader),
      unopened: [encodePoint(readPoint(reader)), encodeScalar(readScalar(reader))],
    })),
  };
}

export function verifyShareEncryption(
  electionId: Uint8Array,
  dealer: Trustee,
  { memberIndex, sharePoint, challenge, rounds }: VerifiableShare,
): void {
  const recipient = dealer.committee.members[memberIndex];
  requireCheck(
    recipient,
    "dkg.share_recipient",
    `there is no ${dealer.committee.role} ${memberIndex}`,
  );
  const statement = [encodeUint(memberIndex, 2), encodePoint(sharePoint)];
  const hashTranscript = (purpose: string, parts: Uint8Array[]) =>
    computeHash(encodePrefix(purpose, electionId, dealer), ...statement, ...parts);
  const commitments = rounds.flatMap(({ value, ephemeralSecret, unopened }, index) => {
    const ephemeralKey = encodePoint(GENERATOR.multiplyUnsafe(ephemeralSecret));
    const sharedKey = encodePoint(recipient.encryptionKey.multiplyUnsafe(ephemeralSecret));
    const mask = reduceToScalar(hashTranscript("verifiable-share-mask", [ephemeralKey, sharedKey]));
    const opened = [ephemeralKey, encodeScalar(SCALAR_FIELD.add(value, mask))];
    const openedPoint = GENERATOR.multiplyUnsafe(value);
    return challenge[index >> 3]! & (0x80 >> (index % 8))
      ? [encodePoint(openedPoint.subtract(sharePoint)), ...unopened, ...opened]
      : [encodePoint(openedPoint), ...opened, ...unopened];
  });
  requireCheck(
    equalBytes(hashTranscript("verifiable-share", commitments), challenge),
    "dkg.share_encryption",
    `${dealer.name} does not prove that ${recipient.name} can decrypt its share`,
  );
}
