/** Embeds all answers in one point. An answer is BLANK, or the choice's index plus 1. */
import { requireCheck } from "./encoding";
import { type Point, POINT_BYTE_COUNT, tryDecodePoint } from "./group";
import type { Question } from "./manifest";
import type { ElectionRules } from "./rules";

/** The part of an election that determines which plaintexts are valid. */
export type AnswerFormat = { rules: ElectionRules; manifest: { questions: Question[] } };

export const BLANK = 0;
const PREFIX = [2, 1];
const COUNTER_OFFSET = POINT_BYTE_COUNT - 1;

function areValidAnswers(questions: Question[], answers: number[]): boolean {
  return (
    answers.length === questions.length &&
    answers.every(
      (answer, index) =>
        Number.isInteger(answer) && answer >= BLANK && answer <= questions[index]!.choices.length,
    )
  );
}

export function encodeAnswers(questions: Question[], answers: number[]): Point {
  requireCheck(
    areValidAnswers(questions, answers),
    "answers",
    "expected one answer in range for each question",
  );
  const bytes = new Uint8Array(POINT_BYTE_COUNT);
  bytes.set([...PREFIX, ...answers]);
  for (let counter = 0; counter <= 0xff; counter++) {
    bytes[COUNTER_OFFSET] = counter;
    const point = tryDecodePoint(bytes);
    if (point) return point;
  }
  throw new Error("no counter embeds the answers in a curve point");
}

/** Any other counter would mark the ballot among the published plaintexts. */
function hasFirstCounter(plaintext: Uint8Array): boolean {
  const bytes = Uint8Array.from(plaintext);
  for (let counter = 0; counter < plaintext[COUNTER_OFFSET]!; counter++) {
    bytes[COUNTER_OFFSET] = counter;
    if (tryDecodePoint(bytes)) return false;
  }
  return true;
}

/** Returns undefined if the encoded point `plaintext` is an invalid ballot. */
export function decodeAnswers(election: AnswerFormat, plaintext: Uint8Array): number[] | undefined {
  const { questions } = election.manifest;
  const paddingOffset = PREFIX.length + questions.length;
  const answers = [...plaintext.subarray(PREFIX.length, paddingOffset)];
  const isValid =
    PREFIX.every((byte, index) => plaintext[index] === byte) &&
    areValidAnswers(questions, answers) &&
    plaintext.subarray(paddingOffset, COUNTER_OFFSET).every((byte) => byte === 0) &&
    (!election.rules.isFirstCounterRequired || hasFirstCounter(plaintext));
  return isValid ? answers : undefined;
}
