/** Certified checkpoints, as signed notes and in binary. Both decoders verify the quorum. */
import { ed25519 } from "@noble/curves/ed25519.js";
import {
  base64,
  type ByteReader,
  computeHash,
  concatBytes,
  HASH_BYTE_COUNT,
  hex,
  requireCheck,
  utf8ToBytes,
} from "./encoding";
import type { Election } from "./manifest";
import type { TreeHead } from "./merkle";

export const SIGNATURE_BYTE_COUNT = 64;
/** Fits every replica's signature and 16 cosignatures of 5,000 bytes. */
export const MAXIMUM_NOTE_BYTE_COUNT = 131_072;
const KEY_ID_BYTE_COUNT = 4;
const NOTE = /^mixvote\/v1\/([0-9a-f]{64})\n(0|[1-9]\d{0,14})\n(\S{44})\n\n(.+)\n$/s;
const SIGNATURE_LINE = /^— ([!-\u{10ffff}]+) (\S+)$/u;
const FORBIDDEN_NAME_CHARACTER = /[\p{White_Space}\p{Surrogate}+]/u;

export interface ReplicaSignature {
  replicaIndex: number;
  signature: Uint8Array;
}

export interface Checkpoint extends TreeHead {
  signatures: ReplicaSignature[];
}

/** Only the name and the id together identify a key. */
interface Signer {
  keyName: string;
  keyId: Uint8Array;
}

export function readReplicaSignature(reader: ByteReader): ReplicaSignature {
  return { replicaIndex: reader.readUint(1), signature: reader.readBytes(SIGNATURE_BYTE_COUNT) };
}

/** RFC 8032 with canonical encodings and the cofactored equation. */
export function isValidEd25519Signature(
  key: Uint8Array,
  signature: Uint8Array,
  message: Uint8Array,
): boolean {
  return (
    signature.length === SIGNATURE_BYTE_COUNT &&
    ed25519.verify(signature, message, key, { zip215: false })
  );
}

export function isValidSignature(
  election: Election,
  { replicaIndex, signature }: ReplicaSignature,
  message: Uint8Array,
  isSignedBy = isValidEd25519Signature,
): boolean {
  const key = election.replicaKeys[replicaIndex];
  return key !== undefined && isSignedBy(key, signature, message);
}

/** Tells whether all `signatures` are valid, and from distinct replicas in ascending order. */
export function areValidSignatures(
  election: Election,
  signatures: ReplicaSignature[],
  message: Uint8Array,
  isSignedBy = isValidEd25519Signature,
): boolean {
  return signatures.every(
    (signature, index) =>
      signature.replicaIndex > (signatures[index - 1]?.replicaIndex ?? -1) &&
      isValidSignature(election, signature, message, isSignedBy),
  );
}

export function isQuorum(
  election: Election,
  signatures: ReplicaSignature[],
  message: Uint8Array,
  isSignedBy = isValidEd25519Signature,
): boolean {
  return (
    signatures.length >= election.quorumSize &&
    areValidSignatures(election, signatures, message, isSignedBy)
  );
}

function formatNoteBody(election: Election, { size, root }: TreeHead): string {
  return `mixvote/v1/${hex.encode(election.id)}\n${size}\n${base64.encode(root)}\n`;
}

function getReplicaSigner(election: Election, replicaIndex: number): Signer {
  const keyName = `mixvote/replica/${replicaIndex}`;
  const hash = computeHash(utf8ToBytes(`${keyName}\n\x01`), election.replicaKeys[replicaIndex]!);
  return { keyName, keyId: hash.subarray(0, KEY_ID_BYTE_COUNT) };
}

function formatSigner({ keyName, keyId }: Signer): string {
  return `${keyName}+${hex.encode(keyId)}`;
}

function requireCertified(election: Election, logId: string, checkpoint: Checkpoint): Checkpoint {
  requireCheck(
    logId === hex.encode(election.id),
    "checkpoint.origin",
    `log id ${logId} is not the pinned election id`,
  );
  const message = utf8ToBytes(formatNoteBody(election, checkpoint));
  requireCheck(
    isQuorum(election, checkpoint.signatures, message),
    "checkpoint.signatures",
    `expected valid signatures of ${election.quorumSize} distinct replicas`,
  );
  return checkpoint;
}

export function readCheckpoint(election: Election, reader: ByteReader): Checkpoint {
  return requireCertified(election, hex.encode(reader.readHash()), {
    size: reader.readUint(8),
    root: reader.readHash(),
    signatures: reader.readList(() => readReplicaSignature(reader)),
  });
}

export function parseBase64Hash(text: string): Uint8Array {
  const hash = base64.decode(text);
  requireCheck(hash.length === HASH_BYTE_COUNT, "encoding", `a hash has ${hash.length} bytes`);
  return hash;
}

/** Returns the signature of each signer, known or not. */
function parseSignatureLines(lines: string[]): Map<string, Uint8Array> {
  const signaturesBySigner = new Map<string, Uint8Array>();
  for (const line of lines) {
    const [, keyName, encoded] = SIGNATURE_LINE.exec(line) ?? [];
    requireCheck(
      keyName && encoded && !FORBIDDEN_NAME_CHARACTER.test(keyName),
      "encoding",
      "a signature line lacks a valid key name and a signature",
    );
    const bytes = base64.decode(encoded);
    requireCheck(
      bytes.length > KEY_ID_BYTE_COUNT,
      "encoding",
      `a signature line has ${bytes.length} bytes, expected a key id and a signature`,
    );
    const signer = formatSigner({ keyName, keyId: bytes.subarray(0, KEY_ID_BYTE_COUNT) });
    requireCheck(
      !signaturesBySigner.has(signer),
      "encoding",
      "the keys of the signature lines are not distinct",
    );
    signaturesBySigner.set(signer, bytes.subarray(KEY_ID_BYTE_COUNT));
  }
  return signaturesBySigner;
}

/** Signature lines may have any order, and those of unknown keys are dropped. */
export function parseCheckpoint(election: Election, note: string): Checkpoint {
  requireCheck(
    utf8ToBytes(note).length <= MAXIMUM_NOTE_BYTE_COUNT,
    "encoding",
    `the checkpoint exceeds ${MAXIMUM_NOTE_BYTE_COUNT} bytes`,
  );
  const [, logId, size, root, lines] = NOTE.exec(note) ?? [];
  requireCheck(logId && root && lines, "encoding", "the checkpoint is not a signed note");
  const signaturesBySigner = parseSignatureLines(lines.split("\n"));
  return requireCertified(election, logId, {
    size: Number(size),
    root: parseBase64Hash(root),
    signatures: election.replicaKeys.flatMap((_, replicaIndex) => {
      const signature = signaturesBySigner.get(
        formatSigner(getReplicaSigner(election, replicaIndex)),
      );
      return signature ? { replicaIndex, signature } : [];
    }),
  });
}

export function formatCheckpoint(election: Election, checkpoint: Checkpoint): string {
  const lines = checkpoint.signatures.map(({ replicaIndex, signature }) => {
    const { keyName, keyId } = getReplicaSigner(election, replicaIndex);
    return `— ${keyName} ${base64.encode(concatBytes(keyId, signature))}\n`;
  });
  return `${formatNoteBody(election, checkpoint)}\n${lines.join("")}`;
}
