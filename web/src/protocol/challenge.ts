/** Benaloh's challenge: a second device opens a ciphertext that is then never cast. */
import { base64urlnopad } from "@scure/base";
import { decodeAnswers } from "./answers";
import type { BallotContext, BallotDraft } from "./ballot";
import { ByteReader, computeHash, concatBytes, encodeLabel, requireCheck } from "./encoding";
import {
  encodePoint,
  encodeScalar,
  GENERATOR,
  POINT_BYTE_COUNT,
  readPoint,
  readScalar,
} from "./group";
import type { Election } from "./manifest";
import { encodePrefix, formatInGroups } from "./typed-code";

const FORMAT_VERSION = 1;
const FINGERPRINT_LENGTH = 24;

/** The commitment that a voter sees before deciding to cast or to challenge. */
export function computeFingerprint(election: Election, ciphertext: Uint8Array): string {
  return formatInGroups(
    encodePrefix(
      computeHash(encodeLabel("ballot-fingerprint"), election.id, ciphertext),
      FINGERPRINT_LENGTH,
    ),
  );
}

export function formatOpening(draft: BallotDraft): string {
  return base64urlnopad.encode(
    concatBytes(Uint8Array.of(FORMAT_VERSION), draft.ciphertext, encodeScalar(draft.randomness)),
  );
}

export function parseOpening(text: string): BallotDraft {
  const symbols = text.replace(/\s/g, "");
  requireCheck(/^[\w-]{132}$/.test(symbols), "encoding", "expected 132 characters of base64url");
  const reader = new ByteReader(base64urlnopad.decode(symbols));
  requireCheck(reader.readUint(1) === FORMAT_VERSION, "encoding", "expected format version 1");
  return { ciphertext: reader.readBytes(2 * POINT_BYTE_COUNT), randomness: readScalar(reader) };
}

/** Returns the answers that `draft` encrypts under the election key. */
export function openDraft({ election, electionKey }: BallotContext, draft: BallotDraft): number[] {
  const reader = new ByteReader(draft.ciphertext);
  requireCheck(
    readPoint(reader).equals(GENERATOR.multiplyUnsafe(draft.randomness)),
    "challenge.randomness",
    "the randomness is not that of the ciphertext",
  );
  const plaintext = readPoint(reader).subtract(electionKey.multiplyUnsafe(draft.randomness));
  const answers = decodeAnswers(election, encodePoint(plaintext));
  requireCheck(answers, "challenge.plaintext", "the ciphertext holds no valid answers");
  return answers;
}
