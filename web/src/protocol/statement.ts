/** The replicas' signed statements of docs/specification/casting.md. */
import { decodeBallot } from "./ballot";
import {
  type Checkpoint,
  isValidSignature,
  readCheckpoint,
  readReplicaSignature,
} from "./checkpoint";
import {
  ByteReader,
  concatBytes,
  encodeLabel,
  encodeUint,
  equalBytes,
  requireCheck,
} from "./encoding";
import { type Point, POINT_BYTE_COUNT, readPoint } from "./group";
import type { Election } from "./manifest";
import type { Receipt } from "./receipt";

export const STAGES = [
  "notOpen",
  "open",
  "closed",
  "counted",
  "notCounted",
  "suspended",
  "cancelled",
] as const;
export const REVOCATION_REASONS = ["paper", "ineligible"] as const;

export interface LoggedBallot {
  hash: Uint8Array;
  logIndex: number;
}

export interface Revocation {
  reason: (typeof REVOCATION_REASONS)[number];
  logIndex: number;
  timeMs: number;
}

export interface CredentialRecord {
  publicKey: Uint8Array;
  currentBallot?: LoggedBallot;
  ballotTimeMs?: number;
  revocation?: Revocation;
}

export interface CredentialsContent {
  type: "credentials";
  stage: (typeof STAGES)[number];
  electionKey?: Point;
  firstRollIndex: number;
  records: CredentialRecord[];
}

export type Content =
  | { type: "absence"; ballotHash: Uint8Array; refusalCode?: string }
  | CredentialsContent
  | { type: "logSize" };

export interface Statement {
  bytes: Uint8Array;
  nonce: Uint8Array;
  clientLogSize: number;
  logSize: number;
  checkpoint: Checkpoint;
  consistencyProof: Uint8Array[];
  content: Content;
  contentBytes: Uint8Array;
  replicaIndex: number;
}

function readRevocation(reader: ByteReader): Revocation {
  const reason = REVOCATION_REASONS[reader.readUint(1)];
  requireCheck(reason, "encoding", "expected a revocation reason of 0 or 1");
  return { reason, logIndex: reader.readUint(8), timeMs: reader.readUint(8) };
}

function readContent(reader: ByteReader): Content {
  const type = reader.readUint(1);
  if (type === 1) {
    return {
      type: "absence",
      ballotHash: reader.readHash(),
      refusalCode: reader.readOptional(() => reader.readString()),
    };
  }
  if (type === 3) return { type: "logSize" };
  requireCheck(type === 2 || type === 4, "encoding", `statement type is ${type}, expected 1 to 4`);
  const stage = STAGES[reader.readUint(1)];
  requireCheck(stage, "encoding", "expected a stage from 0 to 6");
  return {
    type: "credentials",
    stage,
    electionKey: reader.readOptional(() => readPoint(reader)),
    firstRollIndex: reader.readUint(4),
    records: reader.readList(() => ({
      publicKey: reader.readBytes(POINT_BYTE_COUNT),
      currentBallot: reader.readOptional(() => ({
        hash: reader.readHash(),
        logIndex: reader.readUint(8),
      })),
      ...(type === 4 && {
        ballotTimeMs: reader.readOptional(() => reader.readUint(8)),
        revocation: reader.readOptional(() => readRevocation(reader)),
      }),
    })),
  };
}

/** Verifies the signature and the checkpoint. The caller checks the nonce and the consistency proof. */
export function decodeStatement(election: Election, bytes: Uint8Array): Statement {
  const reader = new ByteReader(bytes);
  requireCheck(reader.readUint(1) === 1, "encoding", "expected statement format version 1");
  const context = {
    nonce: reader.readHash(),
    clientLogSize: reader.readUint(8),
    logSize: reader.readUint(8),
    checkpoint: readCheckpoint(election, reader),
    consistencyProof: reader.readHashes(),
  };
  requireCheck(
    context.clientLogSize <= context.logSize && context.logSize <= context.checkpoint.size,
    "statement.size",
    `log size ${context.logSize} is not between the client's and the checkpoint's`,
  );
  const contentStart = reader.offset;
  const content = readContent(reader);
  const contentEnd = reader.offset;
  const signer = readReplicaSignature(reader);
  reader.requireEnd();
  const { replicaIndex } = signer;
  const message = concatBytes(
    encodeLabel("statement"),
    election.id,
    encodeUint(replicaIndex, 1),
    bytes.subarray(1, contentEnd),
  );
  requireCheck(
    isValidSignature(election, signer, message),
    "statement.signature",
    `invalid signature of replica ${replicaIndex}`,
  );
  return {
    ...context,
    bytes,
    content,
    contentBytes: bytes.subarray(contentStart, contentEnd),
    replicaIndex,
  };
}

/** Tells whether `content` describes the state after the outcome, when no ballot can be logged. */
export function isFinal(content: Content): boolean {
  return content.type === "credentials" && isFinalStage(content.stage);
}

export function isFinalStage(
  stage: CredentialsContent["stage"],
): stage is "counted" | "notCounted" | "cancelled" {
  return stage === "counted" || stage === "notCounted" || stage === "cancelled";
}

/** Tells whether a statement and `receipt` cannot both be true. */
export function contradictsReceipt(
  election: Election,
  { content, logSize }: Statement,
  receipt: Receipt,
): boolean {
  const ballot = decodeBallot(receipt.entry);
  const coversReceipt = logSize > receipt.logIndex || isFinal(content);
  if (content.type === "absence") {
    return (
      equalBytes(content.ballotHash, ballot.hash) &&
      (content.refusalCode !== undefined || coversReceipt)
    );
  }
  if (content.type !== "credentials" || !coversReceipt) return false;
  const record = content.records[ballot.rollIndex - content.firstRollIndex];
  if (!record) return false;
  const current = record.currentBallot;
  if (!current) return true;
  return equalBytes(current.hash, ballot.hash)
    ? current.logIndex !== receipt.logIndex
    : !election.manifest.revoting_allowed || current.logIndex <= receipt.logIndex;
}
