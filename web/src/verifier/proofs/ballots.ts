/** The cryptographic checks of ballots: docs/specification/ballots.md. */
import { ByteReader, computeHash, encodeLabel, requireCheck } from "../../protocol/encoding";
import { type Failure, findFailure, runAsCheck } from "../failure";
import { readPoint } from "../math/points";
import {
  type Equation,
  requireBatchAgreement,
  requireEquation,
  requireEquations,
} from "./equations";
import { buildSchnorrEquation, readSchnorrProof } from "./sigma";

/** `ballot` is the 265 bytes after the entry's type and version. */
export interface LoggedBallot {
  logIndex: number;
  ballot: Uint8Array;
}

export interface BallotBatch {
  electionId: Uint8Array;
  electionKey: Uint8Array;
  ballots: LoggedBallot[];
}

export interface BallotFailure extends Failure {
  logIndex: number;
}

/** Returns the equations of the ballot's proof and of its signature, in that order. */
function buildEquations({ electionId, electionKey }: BallotBatch, ballot: Uint8Array): Equation[] {
  const reader = new ByteReader(ballot);
  reader.readUint(4);
  const credentialKey = readPoint(reader);
  reader.readHash();
  const ephemeralKey = readPoint(reader);
  requireCheck(
    [credentialKey, ephemeralKey, readPoint(reader)].every((point) => !point.is0()),
    "encoding",
    "the credential key or a ciphertext point is the identity",
  );
  const statements = { "ballot-proof": ephemeralKey, "ballot-signature": credentialKey };
  return Object.entries(statements).map(([purpose, publicKey]) => {
    const prefix = ballot.subarray(0, reader.offset);
    const context = computeHash(encodeLabel(purpose), electionId, electionKey, prefix);
    return buildSchnorrEquation(readSchnorrProof(reader), context, publicKey);
  });
}

function verifyBallot(batch: BallotBatch, ballot: Uint8Array): void {
  const [proof, signature] = runAsCheck("malformed", () =>
    runAsCheck("ballot.encoding", () => buildEquations(batch, ballot)),
  );
  runAsCheck("invalid_signature", () => requireEquation("ballot.signature", signature!));
  runAsCheck("invalid_proof", () => requireEquation("ballot.proof", proof!));
}

/** Checks the batch as one sum, and bisects a failing batch for its first invalid ballot. */
export function findInvalidBallot(batch: BallotBatch): BallotFailure | undefined {
  const { ballots } = batch;
  if (ballots.length === 1) {
    const { ballot, logIndex } = ballots[0]!;
    const failure = findFailure(() => verifyBallot(batch, ballot));
    return failure && { ...failure, logIndex };
  }
  const batchFailure = findFailure(() =>
    requireEquations(
      "ballot.batch",
      ballots.flatMap(({ ballot }) => buildEquations(batch, ballot)),
    ),
  );
  if (!batchFailure) return undefined;
  const middleIndex = Math.floor(ballots.length / 2);
  const failure =
    findInvalidBallot({ ...batch, ballots: ballots.slice(0, middleIndex) }) ??
    findInvalidBallot({ ...batch, ballots: ballots.slice(middleIndex) });
  requireBatchAgreement(
    failure !== undefined,
    `the ballots of the log entries ${ballots[0]!.logIndex} to ${ballots.at(-1)!.logIndex}`,
  );
  return failure;
}
