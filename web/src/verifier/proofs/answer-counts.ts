import { type AnswerFormat, decodeAnswers } from "../../protocol/answers";
import { POINT_BYTE_COUNT } from "../../protocol/group";
import { decodeRecords } from "../math/points";

/** Returns, for each question, the blank count followed by each choice's count. */
export function countAnswers({
  election,
  records,
}: {
  election: AnswerFormat;
  records: Uint8Array;
}) {
  // Few plaintexts are distinct, and the check of a counter needs square roots.
  const multiplicities = new Map<string, number>();
  for (const record of decodeRecords(records, (reader) => reader.readBytes(POINT_BYTE_COUNT))) {
    const digits = Buffer.from(record).toString("hex");
    multiplicities.set(digits, (multiplicities.get(digits) ?? 0) + 1);
  }
  const counts = election.manifest.questions.map(({ choices }) => [0, ...choices.map(() => 0)]);
  let invalidCount = 0;
  for (const [digits, multiplicity] of multiplicities) {
    const answers = decodeAnswers(election, Buffer.from(digits, "hex"));
    if (answers) answers.forEach((answer, index) => (counts[index]![answer]! += multiplicity));
    else invalidCount += multiplicity;
  }
  return { invalidCount, counts };
}
