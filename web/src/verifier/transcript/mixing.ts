/** Verifies every commitment and shuffle, and compares the results with the replicas' verdicts. */
import { totalmem } from "node:os";
import { hex } from "../../protocol/encoding";
import { readAllRecords, type RecordList } from "../board/records";
import { hasCommitments } from "../election";
import { EntryError, type Failure, formatTrustees, type ProofCheck } from "../failure";
import { computeDimensions } from "../proofs/bayer-groth/dimensions";
import type { Review } from "../state/review";
import type { TrusteeEntry } from "../state/trustee-entry";
import { mapConcurrently } from "../threads/pipeline";
import { findInvalidPoint } from "../threads/segments";
import { prepareBayerGrothCheck } from "./bayer-groth";
import { createMisconduct, type TranscriptContext } from "./context";

const COMMITMENT_HEAP_BYTES_PER_VOTER = 8192;

/** Returns a logged output, or else the cascade's input. */
export async function openList(
  { blobs, state }: TranscriptContext,
  listHash: string,
): Promise<RecordList> {
  const { shuffles, voidedShuffles } = state.cascade;
  const entries = [...[...shuffles.values()].map(({ entry }) => entry), ...voidedShuffles];
  const blob = entries.find(({ output }) => output.id === listHash)?.output;
  return blob ? blobs.openBlob(blob) : state.inputList!;
}

async function prepareShuffleCheck(
  context: TranscriptContext,
  entry: TrusteeEntry<"shuffle">,
): Promise<ProofCheck> {
  const { blobs, runner, state } = context;
  const { author, inputHash } = entry;
  const { id: electionId, rules } = state.election;
  const electionKey = state.electionKey!;
  const input = await openList(context, inputHash);
  if (rules.shuffle.proof === "bayer-groth") {
    return prepareBayerGrothCheck(runner, {
      statement: {
        electionId,
        electionKey,
        authorHash: author.authorHash,
        dimensions: computeDimensions(input.recordCount / 2, rules.shuffle.round_limit),
        inputHash: hex.decode(inputHash),
        outputHash: hex.decode(entry.output.id),
      },
      input,
      output: await blobs.openBlob(entry.output),
      proof: await blobs.openBlob(entry.proofBlob),
    });
  }
  return async () =>
    runner.runTask("shuffle", {
      electionId,
      electionKey,
      commitment: await blobs.readBlob(state.cascade.commitments.get(author)!.entry.commitment),
      keepList: await blobs.readBlob(state.cascade.readyEntries.get(author)!.keepList!),
      inputList: await readAllRecords(input),
      outputList: await blobs.readBlob(entry.output),
      reply: await blobs.readBlob(entry.proofBlob),
      proof: entry.inlineProof!,
    });
}

async function prepareProofCheck(
  context: TranscriptContext,
  entry: TrusteeEntry<"commitment" | "shuffle">,
): Promise<ProofCheck> {
  if (entry.type === "shuffle") return prepareShuffleCheck(context, entry);
  const { blobs, runner, state } = context;
  return async () =>
    runner.runTask("commitment", {
      electionId: state.election.id,
      authorHash: entry.author.authorHash,
      commitment: await blobs.readBlob(entry.commitment),
      proofRecords: await blobs.readBlob(entry.proofRecords),
      proof: entry.proof,
    });
}

/** Returns how many proofs occupy all threads. More of them would only hold more memory. */
function getProofConcurrency({ state, runner }: TranscriptContext): number {
  if (hasCommitments(state.election)) {
    const proofByteCount = COMMITMENT_HEAP_BYTES_PER_VOTER * state.election.manifest.roll.size;
    // Up to twice as many are pending, and they may take half of the memory.
    return Math.min(runner.threadCount, Math.ceil(totalmem() / (4 * proofByteCount)));
  }
  const segmentCount = Math.ceil(state.ballotBox.currentBallots.count / runner.segmentLength);
  return Math.ceil(runner.threadCount / Math.max(1, segmentCount));
}

/** Returns the author if the entry is invalid, and each replica whose verdict is false. */
function judgeReview({ entry, verdicts }: Review<"commitment" | "shuffle">, failure?: Failure) {
  const finding = failure ? `fails ${failure.check}: ${failure.detail}` : "is valid";
  const subject = `the ${entry.type} of ${entry.author.name} at log entry ${entry.logIndex}, which ${finding}`;
  const falseDecision = failure ? "accepted" : "rejected";
  const falseVerdicts = verdicts.filter(({ failedCheck }) => !failedCheck !== !failure);
  const misconduct = falseVerdicts.map((verdict) =>
    createMisconduct(verdict, {
      check: "verdict.false",
      detail: `${verdict.author.name} ${falseDecision} ${subject}`,
    }),
  );
  if (failure) misconduct.push(createMisconduct(entry, failure));
  return { subject, falseDecision, falseVerdicts, misconduct };
}

function compareVerdicts(
  { reportMisconduct }: TranscriptContext,
  review: Review<"commitment" | "shuffle">,
  failure?: Failure,
): void {
  const { entry, decision } = review;
  const { subject, falseDecision, falseVerdicts, misconduct } = judgeReview(review, failure);
  if (decision === falseDecision) {
    const signers = formatTrustees(falseVerdicts.map(({ author }) => author));
    throw new EntryError(
      "verdict.disagreement",
      `the board ${decision} ${subject}; the verdicts of ${signers} are false`,
      { ...entry, author: entry.author.name },
      misconduct,
    );
  }
  for (const item of misconduct) reportMisconduct(item, item);
}

/** An input that does not decode makes an accepting verdict false, but is not the author's fault. */
async function checkUndecidedShuffle(
  context: TranscriptContext,
  review: Review<"shuffle">,
): Promise<void> {
  const { entry } = review;
  const finishCheck = await prepareShuffleCheck(context, entry);
  const failure = await finishCheck();
  const inputList = failure && (await openList(context, entry.inputHash));
  const isInputInvalid =
    inputList &&
    (await findInvalidPoint(context.runner, inputList, { isIdentityAllowed: true })) !== undefined;
  for (const item of judgeReview(review, failure).misconduct) {
    if (!isInputInvalid || item.logIndex !== entry.logIndex) context.reportMisconduct(item, item);
  }
}

/** Returns the number of proofs. */
export async function verifyMixing(context: TranscriptContext): Promise<number> {
  const { commitments, shuffles, voidedReviews } = context.state.cascade;
  // A shuffle's commitment is accepted, so an invalid one fails the run before the shuffle's turn.
  const reviews = [
    ...commitments.values(),
    ...[...shuffles.values()].filter(({ decision }) => decision !== "undecided"),
  ];
  const undecidedReviews = [
    ...voidedReviews,
    ...[...shuffles.values()].filter(({ decision }) => decision === "undecided"),
  ];
  // The serial start of the next proofs overlaps the parallel rest of the current ones.
  const concurrency = getProofConcurrency(context);
  const checks = mapConcurrently(reviews, concurrency, ({ entry }) =>
    prepareProofCheck(context, entry),
  );
  const results = mapConcurrently(checks, concurrency, ([, finishCheck]) => finishCheck());
  let doneCount = 0;
  for await (const [[review], failure] of results) {
    compareVerdicts(context, review, failure);
    context.reportProgress("commitments and shuffles", ++doneCount, reviews.length);
  }
  for (const review of undecidedReviews) await checkUndecidedShuffle(context, review);
  return reviews.length + undecidedReviews.length;
}
