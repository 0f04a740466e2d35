import { runAsCheck } from "../../failure";
import { deriveCommitmentKey } from "./commitment-key";
import { prepareBaseChecks, verifyBaseMask } from "./multi-exponentiation";
import { verifyProductArgument } from "./product-argument";
import { decodeHead, decodeTail, type Statement } from "./transcript";

export interface ArgumentsInput {
  statement: Statement;
  /** The proof's bytes before and after `kF`. */
  head: Uint8Array;
  tail: Uint8Array;
}

export type BaseChecks = ReturnType<typeof prepareBaseChecks>;

/** Checks the equations that need neither `kF` nor a list, and prepares the other two. */
export function verifyArguments({ statement, ...proof }: ArgumentsInput): BaseChecks {
  const { electionId, dimensions } = statement;
  const head = runAsCheck("proof.encoding", () => decodeHead(statement, proof.head));
  const tail = runAsCheck("proof.encoding", () => decodeTail(dimensions, proof.tail));
  const h = deriveCommitmentKey(electionId, dimensions.n);
  verifyProductArgument(h, dimensions, head);
  verifyBaseMask(h, head, tail);
  return prepareBaseChecks(statement, head, tail);
}
