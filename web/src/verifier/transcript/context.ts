import type { BlobReader } from "../board/blob-reader";
import type { Trustee } from "../election";
import type { Failure, Misconduct } from "../failure";
import type { ElectionState } from "../state/election-state";
import type { TaskRunner } from "../threads/tasks";

export type ProgressListener = (stage: string, doneCount: number, totalCount: number) => void;

export interface TranscriptContext {
  blobs: BlobReader;
  runner: TaskRunner;
  reportProgress: ProgressListener;
  state: ElectionState;
  reportMisconduct(entry: { author: Trustee; logIndex: number }, failure: Failure): void;
}

export function createMisconduct(
  { author, logIndex }: { author: Trustee; logIndex: number },
  failure: Failure,
): Misconduct {
  return { author, logIndex, ...failure };
}

/** Returns a list and the function that fills it, with the first finding about each entry. */
export function createMisconductList() {
  const misconduct: Misconduct[] = [];
  const reportMisconduct: TranscriptContext["reportMisconduct"] = (entry, failure) => {
    if (misconduct.every(({ logIndex }) => logIndex !== entry.logIndex)) {
      misconduct.push(createMisconduct(entry, failure));
    }
  };
  return { misconduct, reportMisconduct };
}
