/** Verifies every commitment and shuffle, and compares the results with the replicas' verdicts. */
import { readBlob } from "../board/blobs";
import { EntryError, type Failure, findFailure, formatTrustees } from "../failure";
import { decodeCiphertexts } from "../math/points";
import type { Review } from "../state/review";
import type { TrusteeEntry } from "../state/trustee-entry";
import { mapConcurrently } from "../threads/pipeline";
import { createMisconduct, type TranscriptContext } from "./context";

/** Returns a logged output, or else the cascade's input. */
export async function readList(
  { source, state }: TranscriptContext,
  listHash: string,
): Promise<Uint8Array> {
  const { shuffles, voidedShuffles } = state.cascade;
  const entries = [...[...shuffles.values()].map(({ entry }) => entry), ...voidedShuffles];
  const blob = entries.find(({ output }) => output.id === listHash)?.output;
  return blob ? readBlob(source, blob) : state.ballotBox.encodeInputList();
}

async function checkProof(
  context: TranscriptContext,
  entry: TrusteeEntry<"commitment" | "shuffle">,
): Promise<Failure | undefined> {
  const { source, runner, state } = context;
  const { author, proof } = entry;
  const electionId = state.election.id;
  if (entry.type === "commitment") {
    return runner.runTask("commitment", {
      electionId,
      authorHash: author.authorHash,
      commitment: await readBlob(source, entry.commitment),
      proofRecords: await readBlob(source, entry.proofRecords),
      proof,
    });
  }
  return runner.runTask("shuffle", {
    electionId,
    electionKey: state.electionKey!,
    commitment: await readBlob(source, state.cascade.commitments.get(author)!.entry.commitment),
    keepList: await readBlob(source, state.cascade.readyEntries.get(author)!.keepList),
    inputList: await readList(context, entry.inputHash),
    outputList: await readBlob(source, entry.output),
    reply: await readBlob(source, entry.reply),
    proof,
  });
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
async function checkVoidedShuffle(
  context: TranscriptContext,
  review: Review<"shuffle">,
): Promise<void> {
  const { entry } = review;
  const failure = await checkProof(context, entry);
  const inputList = failure && (await readList(context, entry.inputHash));
  const isInputInvalid = inputList && findFailure(() => decodeCiphertexts(inputList));
  for (const item of judgeReview(review, failure).misconduct) {
    if (!isInputInvalid || item.logIndex !== entry.logIndex) context.reportMisconduct(item, item);
  }
}

/** Returns the number of proofs. */
export async function verifyMixing(context: TranscriptContext): Promise<number> {
  const { commitments, shuffles, voidedReviews } = context.state.cascade;
  // A shuffle's commitment is accepted, so an invalid one fails the run before the shuffle's turn.
  const reviews = [...commitments.values(), ...shuffles.values()];
  const results = mapConcurrently(reviews, context.runner.threadCount, ({ entry }) =>
    checkProof(context, entry),
  );
  let doneCount = 0;
  for await (const [review, failure] of results) {
    compareVerdicts(context, review, failure);
    context.reportProgress("commitments and shuffles", ++doneCount, reviews.length);
  }
  for (const review of voidedReviews) await checkVoidedShuffle(context, review);
  return reviews.length + voidedReviews.length;
}
