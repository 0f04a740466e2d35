/** The rules for the content of Commitment, Ready and Shuffle entries, which depend on the proof. */
import { equalBytes, requireCheck } from "../../protocol/encoding";
import { POINT_BYTE_COUNT, SCALAR_FIELD } from "../../protocol/group";
import { type Election, hasCommitments } from "../election";
import {
  computeDimensions,
  computeLayout,
  PROOF_RECORD_BYTE_COUNT,
} from "../proofs/bayer-groth/dimensions";
import { requireDimensions, type TrusteeEntry } from "./trustee-entry";

const COMMITMENT_PROOF_RECORD_BYTE_COUNT = 130;

/** Refuses an entry of the other shuffle proof. */
export function requireShuffleFormat(
  election: Election,
  entry: TrusteeEntry<"commitment" | "ready" | "shuffle">,
): void {
  const needsCommitments =
    entry.type === "commitment" ||
    Boolean(entry.type === "ready" ? entry.keepList : entry.inlineProof);
  requireCheck(
    needsCommitments === hasCommitments(election),
    "invalid_content",
    `the ${entry.type} entry does not belong to the proof ${election.rules.shuffle.proof}`,
  );
}

export function verifyCommitmentContent(
  { manifest }: Election,
  entry: TrusteeEntry<"commitment">,
): void {
  const rollSize = manifest.roll.size;
  requireDimensions("commitment", entry.commitment, POINT_BYTE_COUNT, rollSize);
  requireDimensions("proof", entry.proofRecords, COMMITMENT_PROOF_RECORD_BYTE_COUNT, rollSize);
}

export function verifyReadyContent(
  { manifest }: Election,
  { keepList }: TrusteeEntry<"ready">,
  earlierEntry: TrusteeEntry<"ready"> | undefined,
): void {
  if (!keepList) return;
  requireDimensions("keep list", keepList, 1, Math.ceil(manifest.roll.size / 8));
  const expectedId = (earlierEntry?.keepList ?? keepList).id;
  requireCheck(
    keepList.id === expectedId,
    "invalid_content",
    `the keep list is ${keepList.id}, expected ${expectedId}`,
  );
}

/** `voidedEntry` is the author's earlier shuffle of the same input. */
export function verifyShuffleContent(
  { rules }: Election,
  ballotCount: number,
  entry: TrusteeEntry<"shuffle">,
  voidedEntry: TrusteeEntry<"shuffle"> = entry,
): void {
  const { output, proofBlob, inlineProof } = entry;
  // Each attempt at a Bayer-Groth proof draws a new salt, so only its output repeats.
  const isProofAdmissible =
    !inlineProof ||
    (voidedEntry.proofBlob.id === proofBlob.id &&
      equalBytes(voidedEntry.inlineProof!, inlineProof));
  requireCheck(
    voidedEntry.output.id === output.id && isProofAdmissible,
    "invalid_content",
    `the shuffle differs from that of the same input at log index ${voidedEntry.logIndex}`,
  );
  requireDimensions("output", output, POINT_BYTE_COUNT, 2 * ballotCount);
  if (rules.shuffle.proof === "bayer-groth") {
    const { recordCount } = computeLayout(
      computeDimensions(ballotCount, rules.shuffle.round_limit),
    );
    requireDimensions("proof", proofBlob, PROOF_RECORD_BYTE_COUNT, recordCount);
  } else {
    requireDimensions("reply", proofBlob, SCALAR_FIELD.BYTES, ballotCount);
  }
}
