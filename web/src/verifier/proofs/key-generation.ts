/** Deals and complaints: docs/specification/ceremony.md. */
import {
  type ByteReader,
  computeHash,
  concatBytes,
  encodeLabel,
  encodeString,
  encodeUint,
  requireCheck,
} from "../../protocol/encoding";
import {
  encodePoint,
  GENERATOR,
  type Point,
  readScalar,
  reduceToScalar,
} from "../../protocol/group";
import type { Trustee } from "../election";
import { readPoint } from "../math/points";
import { areSatisfied, requireEquation, requireEquations } from "./equations";
import {
  buildChaumPedersenEquations,
  buildSchnorrEquation,
  readChaumPedersenProof,
  readSchnorrProof,
} from "./sigma";

export type Deal = ReturnType<typeof readDeal>;
export type Complaint = ReturnType<typeof readComplaint>;

export function readDeal(reader: ByteReader) {
  const startOffset = reader.offset;
  return {
    commitments: reader.readList(() => readPoint(reader)),
    ephemeralKey: readPoint(reader),
    encryptedShares: reader.readList(() => readScalar(reader)),
    statement: reader.copyBytesSince(startOffset),
    constantTermProof: readSchnorrProof(reader),
    ephemeralKeyProof: readSchnorrProof(reader),
    bytes: reader.copyBytesSince(startOffset),
  };
}

export function readComplaint(reader: ByteReader) {
  return {
    dealerIndex: reader.readUint(2),
    sharedKey: readPoint(reader),
    proof: readChaumPedersenProof(reader),
  };
}

export function encodePrefix(purpose: string, electionId: Uint8Array, dealer: Trustee): Uint8Array {
  return concatBytes(
    encodeLabel(`dkg/${purpose}`),
    electionId,
    encodeString(dealer.committee.role),
    encodeUint(dealer.index, 2),
  );
}

/** Returns `f(memberIndex + 1)·G` for the polynomial `f` with these coefficient commitments. */
export function evaluateCommitments(commitments: Point[], memberIndex: number): Point {
  const x = BigInt(memberIndex + 1);
  return commitments.reduceRight((sum, commitment) => sum.multiplyUnsafe(x).add(commitment));
}

export function verifyDeal(electionId: Uint8Array, dealer: Trustee, deal: Deal): void {
  const { threshold, members } = dealer.committee;
  const { commitments, encryptedShares, ephemeralKey } = deal;
  requireCheck(
    commitments.length === threshold,
    "dkg.commitment_count",
    `the deal has ${commitments.length} commitments, expected ${threshold}`,
  );
  requireCheck(
    encryptedShares.length === members.length,
    "dkg.share_count",
    `the deal has ${encryptedShares.length} shares, expected ${members.length}`,
  );
  const constantTerm = commitments[0]!;
  requireCheck(
    !constantTerm.is0() && !ephemeralKey.is0(),
    "dkg.identity",
    "the constant term or the ephemeral key is the identity",
  );
  const computeContext = (purpose: string) =>
    computeHash(encodePrefix(purpose, electionId, dealer), deal.statement);
  requireEquation(
    "dkg.constant_term_proof",
    buildSchnorrEquation(deal.constantTermProof, computeContext("constant-term"), constantTerm),
  );
  requireEquation(
    "dkg.ephemeral_key_proof",
    buildSchnorrEquation(deal.ephemeralKeyProof, computeContext("ephemeral-key"), ephemeralKey),
  );
}

export function verifyComplaint(
  electionId: Uint8Array,
  author: Trustee,
  { dealerIndex, sharedKey, proof }: Complaint,
  deal: Deal,
): void {
  const dealer = author.committee.members[dealerIndex]!;
  const hashForAuthor = (purpose: string, ...parts: Uint8Array[]) =>
    computeHash(encodePrefix(purpose, electionId, dealer), encodeUint(author.index, 2), ...parts);
  const statement = {
    publicKey: author.encryptionKey,
    base: deal.ephemeralKey,
    product: sharedKey,
  };
  requireEquations(
    "dkg.complaint_proof",
    buildChaumPedersenEquations(proof, hashForAuthor("complaint", deal.statement), statement),
  );
  const mask = hashForAuthor("share-mask", encodePoint(deal.ephemeralKey), encodePoint(sharedKey));
  const share = deal.encryptedShares[author.index]! - reduceToScalar(mask);
  const isShareValid = areSatisfied([
    [
      [-share, GENERATOR],
      [1n, evaluateCommitments(deal.commitments, author.index)],
    ],
  ]);
  requireCheck(!isShareValid, "dkg.complaint_unfounded", `the share from ${dealer.name} is valid`);
}
