/** Benaloh's challenge: a second device repeats the encryption of a ballot that is then never cast. */
import { base32crockford } from "@scure/base";
import {
  ByteReader,
  computeHash,
  concatBytes,
  encodeLabel,
  equalBytes,
  requireCheck,
} from "./encoding";
import { encodeScalar, readScalar, SCALAR_FIELD } from "./group";
import type { Election } from "./manifest";
import {
  type CodeFormat,
  encodePrefix,
  formatCode,
  formatInGroups,
  normalizeSymbols,
  parseCode,
} from "./typed-code";

const FORMAT_VERSION = 2;
const HEADER_BYTE_COUNT = 3;
const CHECKSUM_LENGTH = 4;
const FINGERPRINT_LENGTH = 24;

/** What determines a ciphertext, given the election key. */
export interface Opening {
  randomness: bigint;
  answers: number[];
}

/** The commitment that a voter sees before deciding to cast or to challenge. */
export function computeFingerprint(election: Election, ciphertext: Uint8Array): string {
  return formatInGroups(
    encodePrefix(
      computeHash(encodeLabel("ballot-fingerprint"), election.id, ciphertext),
      FINGERPRINT_LENGTH,
    ),
  );
}

function createCodeFormat(payloadLength: number): CodeFormat {
  return { payloadLength, checksumLength: CHECKSUM_LENGTH, checksumLabel: "test-code-checksum" };
}

export function getTestCodeFormat({ manifest }: Election): CodeFormat {
  const byteCount = HEADER_BYTE_COUNT + SCALAR_FIELD.BYTES + manifest.questions.length;
  return createCodeFormat(Math.ceil((8 * byteCount) / 5));
}

function encodeHeader(election: Election): Uint8Array {
  return Uint8Array.of(FORMAT_VERSION, ...election.id.subarray(0, HEADER_BYTE_COUNT - 1));
}

export function formatOpening(election: Election, { randomness, answers }: Opening): string {
  const bytes = concatBytes(
    encodeHeader(election),
    encodeScalar(randomness),
    Uint8Array.from(answers),
  );
  return formatCode(getTestCodeFormat(election), base32crockford.encode(bytes));
}

/** The checksum is verified at any length, because another election's code may have another. */
export function parseOpening(election: Election, text: string): Opening {
  const format = createCodeFormat(Math.max(1, normalizeSymbols(text).length - CHECKSUM_LENGTH));
  const reader = new ByteReader(base32crockford.decode(parseCode(format, text)));
  requireCheck(
    equalBytes(reader.readBytes(HEADER_BYTE_COUNT), encodeHeader(election)),
    "challenge.election",
    "the test code is of another election or format version",
  );
  const randomness = readScalar(reader);
  const answers = [...reader.readBytes(election.manifest.questions.length)];
  reader.requireEnd();
  return { randomness, answers };
}
