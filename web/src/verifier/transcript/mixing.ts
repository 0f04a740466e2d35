/** Verifies every commitment and shuffle, and compares the results with the replicas' verdicts. */
import { hex } from "../../protocol/encoding";
import type { RecordList } from "../board/records";
import { hasCommitments } from "../election";
import { EntryError, type Failure, formatTrustees, type ProofCheck } from "../failure";
import { computeDimensions } from "../proofs/bayer-groth/dimensions";
import type { Review } from "../state/review";
import type { TrusteeEntry } from "../state/trustee-entry";
import { mapConcurrently } from "../threads/pipeline";
import { computeListConcurrency, findInvalidPoint } from "../threads/segments";
import { prepareBayerGrothCheck } from "./bayer-groth";
import { createMisconduct, type TranscriptContext } from "./context";
import {
  checkCommitment,
  checkCommittedShuffle,
  deriveParameters,
  type ProofParameters,
} from "./terelius-wikstrom";

interface MixingContext extends TranscriptContext {
  /** Present if a commitment is logged, which every Terelius-Wikström shuffle needs. */
  parameters?: ProofParameters;
}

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
  context: MixingContext,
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
    checkCommittedShuffle(context.parameters!, {
      electionKey,
      commitment: await blobs.openBlob(state.cascade.commitments.get(author)!.entry.commitment),
      keepList: await blobs.readBlob(state.cascade.readyEntries.get(author)!.keepList!),
      input,
      output: await blobs.openBlob(entry.output),
      reply: await blobs.openBlob(entry.proofBlob),
      proof: entry.inlineProof!,
    });
}

async function prepareProofCheck(
  context: MixingContext,
  entry: TrusteeEntry<"commitment" | "shuffle">,
): Promise<ProofCheck> {
  if (entry.type === "shuffle") return prepareShuffleCheck(context, entry);
  const { blobs, parameters } = context;
  return async () =>
    checkCommitment(parameters!, {
      authorHash: entry.author.authorHash,
      commitment: await blobs.openBlob(entry.commitment),
      proofRecords: await blobs.openBlob(entry.proofRecords),
      proof: entry.proof,
    });
}

function getProofConcurrency({ state, runner }: TranscriptContext): number {
  const recordCount = hasCommitments(state.election)
    ? state.election.manifest.roll.size
    : state.ballotBox.currentBallots.count;
  return computeListConcurrency(runner, recordCount);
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
  context: MixingContext,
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
export async function verifyMixing(transcript: TranscriptContext): Promise<number> {
  const { cascade, election } = transcript.state;
  const { commitments, shuffles, voidedReviews } = cascade;
  const parameters =
    commitments.size > 0
      ? await deriveParameters(transcript.runner, election.id, election.manifest.roll.size)
      : undefined;
  const context = { ...transcript, parameters };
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
