/** The expensive checks. Their inputs and results are plain data, so any thread can run them. */
import { catchFailure, findFailure } from "../failure";
import { findInvalidRecord } from "../math/points";
import { countAnswers } from "../proofs/answer-counts";
import { findInvalidBallot } from "../proofs/ballots";
import { type ArgumentsInput, verifyArguments } from "../proofs/bayer-groth/arguments";
import {
  type ListSegment,
  type OpeningRow,
  sumListSegment,
  verifyBaseOpening,
} from "../proofs/bayer-groth/multi-exponentiation";
import { encodePointTrees } from "../proofs/byte-tree";
import { type CommitmentSegment, sumCommitmentSegment } from "../proofs/commitment";
import { sumWeightedSegment, type WeightedSegment } from "../proofs/decryption";
import { drawGenerators } from "../proofs/oracle";
import { type ShuffleSegment, sumShuffleSegment } from "../proofs/terelius-wikstrom-shuffle";

/** One chunk of a list of points. */
export const SEGMENT_LENGTH = 2 ** 14;

const TASKS = {
  invalidPoint: findInvalidRecord,
  ballots: findInvalidBallot,
  generators: drawGenerators,
  pointTrees: (records: Uint8Array) => catchFailure(() => encodePointTrees(records)),
  commitmentSegment: (segment: CommitmentSegment) =>
    catchFailure(() => sumCommitmentSegment(segment)),
  shuffleSegment: (segment: ShuffleSegment) => catchFailure(() => sumShuffleSegment(segment)),
  shuffleArguments: (input: ArgumentsInput) => catchFailure(() => verifyArguments(input)),
  baseOpening: (row: OpeningRow) => findFailure(() => verifyBaseOpening(row)),
  listSegment: (segment: ListSegment) => catchFailure(() => sumListSegment(segment)),
  weightedSum: (segment: WeightedSegment) => catchFailure(() => sumWeightedSegment(segment)),
  answerCounts: countAnswers,
};

export type TaskName = keyof typeof TASKS;
export type TaskInput<Name extends TaskName> = Parameters<(typeof TASKS)[Name]>[0];
export type TaskResult<Name extends TaskName> = ReturnType<(typeof TASKS)[Name]>;

export interface TaskRunner {
  readonly threadCount: number;
  /** The most records of one list that one task receives. */
  readonly segmentLength: number;
  runTask<Name extends TaskName>(name: Name, input: TaskInput<Name>): Promise<TaskResult<Name>>;
}

export const CURRENT_THREAD_RUNNER: TaskRunner = {
  threadCount: 1,
  segmentLength: SEGMENT_LENGTH,
  runTask: async (name, input) => TASKS[name](input as never) as never,
};
