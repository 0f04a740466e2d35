/** The signed status of docs/specification/status.md. */
import { areValidSignatures } from "../protocol/checkpoint";
import { concatBytes, encodeLabel, hex, requireCheck, utf8ToBytes } from "../protocol/encoding";
import type { Election } from "../protocol/manifest";
import { parseJson } from "./http";

const PHASES = [
  "key_ceremony",
  "awaiting_opening",
  "voting",
  "suspended",
  "mixing",
  "embargoed",
  "decryption",
  "finished",
] as const;

export interface TrusteeId {
  role: "mixer" | "replica";
  index: number;
}

/** An honest replica is among the signers, so the fields are not validated again. */
export interface Status {
  log_size: number;
  phase: (typeof PHASES)[number];
  board_time_ms: number;
  open_time_ms: number;
  close_time_ms: number;
  embargo_time_ms?: number;
  cancellation?: { time_ms: number; reason: string; log_index: number };
  turnout: { voter_count: number };
  roll_changes?: { reissue_count: number; paper_count: number; ineligible_count: number };
  trustees: {
    node: TrusteeId;
    commitment: string;
    cascade:
      | "none"
      | "absent"
      | "ready"
      | "leased"
      | "under_review"
      | "accepted"
      | "excluded"
      | "out_of_attempts";
  }[];
  cascade: {
    node: TrusteeId;
    start_time_ms: number;
    end_time_ms?: number;
    outcome: "leased" | "expired" | "voided" | "pending" | "accepted" | "rejected";
    evidence?: string;
  }[];
  waiting: { nodes: TrusteeId[]; since_time_ms: number };
  result?: {
    outcome: "certified" | "too_few_ballots" | "cancelled";
    counted_ballot_count: number;
    invalid_ballot_count: number;
    tally: Record<string, { choices: Record<string, number>; blank: number }>;
  };
}

/** One replica's claims, which may have any shape. */
export interface Report {
  replicaIndex: number;
  claims: Record<string, unknown>;
}

export interface SignedStatus {
  status?: Status;
  report: Report;
  /** The receipts of the outcome's entries, not yet verified. */
  receipts?: unknown;
}

interface JsonSignature {
  replica_index: number;
  signature: string;
}

interface StatusFile {
  format_version: number;
  status?: string;
  signatures?: JsonSignature[];
  outcome_receipts?: unknown;
  report: string;
  report_signature: JsonSignature;
}

function parseSignedText<T>(
  election: Election,
  purpose: string,
  text: string,
  signatures: JsonSignature[],
  requiredCount: number,
): T {
  requireCheck(
    signatures.length >= requiredCount &&
      signatures.every(({ replica_index }) => Number.isInteger(replica_index)) &&
      areValidSignatures(
        election,
        signatures.map(({ replica_index, signature }) => ({
          replicaIndex: replica_index,
          signature: hex.decode(signature),
        })),
        concatBytes(encodeLabel(purpose), election.id, utf8ToBytes(text)),
      ),
    "status.signatures",
    `expected valid signatures of ${requiredCount} distinct replicas`,
  );
  return JSON.parse(text) as T;
}

export function decodeSignedStatus(election: Election, body: Uint8Array): SignedStatus {
  const file = parseJson<StatusFile>(body);
  const { status, signatures = [], report_signature: signer } = file;
  requireCheck(file.format_version === 1, "encoding", "expected status format version 1");
  return {
    status: status
      ? parseSignedText(election, "status", status, signatures, election.weakQuorumSize)
      : undefined,
    receipts: file.outcome_receipts,
    report: {
      replicaIndex: signer.replica_index,
      claims: { ...parseSignedText<object>(election, "status-report", file.report, [signer], 1) },
    },
  };
}

export function hasClosed({ phase }: Status): boolean {
  return PHASES.indexOf(phase) >= PHASES.indexOf("mixing");
}
