/** Counts plaintexts, and compares totals. */
import type { Election } from "../election";
import { readSegments, type RecordList } from "../board/records";
import type { Totals } from "../state/trustee-entry";
import { mapConcurrently } from "../threads/pipeline";
import type { TaskRunner } from "../threads/tasks";

export async function computeTotals(
  runner: TaskRunner,
  { manifest, rules }: Election,
  shards: RecordList[],
): Promise<Totals> {
  const { questions } = manifest;
  const totals: Totals = {
    ballotCount: 0,
    invalidCount: 0,
    questions: questions.map(({ choices }) => ({
      choiceTotals: choices.map(() => 0),
      blankTotal: 0,
    })),
  };
  for (const shard of shards) {
    totals.ballotCount += shard.recordCount;
    const results = mapConcurrently(
      readSegments(shard, runner.segmentLength),
      runner.threadCount,
      ({ records }) =>
        runner.runTask("answerCounts", { election: { manifest: { questions }, rules }, records }),
    );
    for await (const [, { invalidCount, counts }] of results) {
      totals.invalidCount += invalidCount;
      totals.questions.forEach((question, questionIndex) => {
        const [blankCount, ...choiceCounts] = counts[questionIndex]!;
        question.blankTotal += blankCount!;
        choiceCounts.forEach((count, index) => (question.choiceTotals[index]! += count));
      });
    }
  }
  return totals;
}

function listTotals({ manifest }: Election, totals: Totals): Map<string, number> {
  const counts = new Map([["invalid", totals.invalidCount]]);
  for (const [questionIndex, { id, choices }] of manifest.questions.entries()) {
    const { choiceTotals, blankTotal } = totals.questions[questionIndex]!;
    for (const [index, choice] of choices.entries()) {
      counts.set(`for ${choice.id} in question ${id}`, choiceTotals[index]!);
    }
    counts.set(`blank in question ${id}`, blankTotal);
  }
  return counts;
}

export function describeDifferences(election: Election, posted: Totals, proven: Totals): string {
  const postedCounts = listTotals(election, posted);
  const differences = [...listTotals(election, proven)]
    .filter(([name, count]) => count !== postedCounts.get(name))
    .map(([name, count]) => `${count} ${name}, not ${postedCounts.get(name)}`);
  return `the plaintexts give ${differences.join("; ")}`;
}
