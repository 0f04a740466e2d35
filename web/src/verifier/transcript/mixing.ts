/** Verifies every commitment and shuffle, and compares the results with the replicas' verdicts. */
import { readBlob } from "../board/blobs";
import { EntryError, type Failure, formatTrustees } from "../failure";
import type { Review } from "../state/review";
import type { TrusteeEntry } from "../state/trustee-entry";
import { mapConcurrently } from "../threads/pipeline";
import { createMisconduct, type TranscriptContext } from "./context";

/** Returns the list that was current before `logIndex`: the last accepted output, or the input. */
export async function readCurrentList(
  { source, state }: TranscriptContext,
  logIndex: number,
): Promise<Uint8Array> {
  const predecessor = [...state.cascade.shuffles.values()].findLast(
    ({ decision, entry }) => decision === "accepted" && entry.logIndex < logIndex,
  );
  return predecessor
    ? readBlob(source, predecessor.entry.output)
    : state.ballotBox.encodeInputList();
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
    inputList: await readCurrentList(context, entry.logIndex),
    outputList: await readBlob(source, entry.output),
    reply: await readBlob(source, entry.reply),
    proof,
  });
}

function compareVerdicts(
  { reportMisconduct }: TranscriptContext,
  { entry, decision, verdicts }: Review<"commitment" | "shuffle">,
  failure?: Failure,
): void {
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

/** Returns the number of proofs. */
export async function verifyMixing(context: TranscriptContext): Promise<number> {
  const { commitments, shuffles } = context.state.cascade;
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
  return reviews.length;
}
