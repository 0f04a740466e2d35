import { useMemo } from "preact/hooks";
import { hex } from "../../protocol/encoding";
import type { Election, Question } from "../../protocol/manifest";
import { Card, DownloadButton, Notice } from "../components/layout";
import { formatDateTime, formatNumber, getText, localizeText } from "../text";
import { formatPercentage } from "./formats";
import { checkResult, type Result } from "./result-proof";

const MAXIMUM_DIGIT_COUNT = 8;

export function ResultCard({
  election,
  result,
  receipts,
  timeMs,
}: {
  election: Election;
  result: Result;
  receipts: unknown;
  timeMs: number;
}) {
  const { questions } = election.manifest;
  const proof = useMemo(() => checkResult(election, result, receipts), [result, receipts]);
  if (proof === "contradicted") return <Notice tone="danger">{getText("error.log.fork")}</Notice>;
  if (result.outcome === "cancelled") return null;
  if (result.outcome === "too_few_ballots")
    return (
      <Card title="result">
        <p>
          {getText("check.notCounted.text")}{" "}
          {getText("result.minimum", { count: election.manifest.minimum_ballot_count })}
        </p>
      </Card>
    );
  return (
    <Card title="result">
      <p class="hint">
        {getText("result.summary", {
          count: result.counted_ballot_count,
          invalid: result.invalid_ballot_count,
        })}{" "}
        {getText("result.certified", { time: formatDateTime(timeMs, true) })}
      </p>
      <div class="grid">
        {questions.map((question) => (
          <QuestionChart key={question.id} question={question} result={result} />
        ))}
      </div>
      <p class="hint">
        {getText(`result.${proof}`, { count: election.quorumSize })} {getText("result.summaryOnly")}
      </p>
      <div class="actions">
        <DownloadButton
          label="result.download"
          fileName="result-summary.json"
          content={JSON.stringify(
            {
              format_version: 1,
              election_id: hex.encode(election.id),
              ...result,
              outcome_receipts: proof === "proven" ? receipts : undefined,
            },
            null,
            2,
          )}
        />
      </div>
    </Card>
  );
}

/** Returns the decimal places with which unequal shares differ from each other and from one half. */
function countDistinguishingDigits(shares: number[]): number {
  const distinctShares = [...new Set([...shares, 0.5])];
  let digitCount = 1;
  while (
    digitCount < MAXIMUM_DIGIT_COUNT &&
    new Set(distinctShares.map((share) => formatPercentage(share, digitCount))).size <
      distinctShares.length
  )
    digitCount++;
  return digitCount;
}

function QuestionChart({ question, result }: { question: Question; result: Result }) {
  const totals = result.tally[question.id];
  const bars = question.choices.map((choice) => ({
    label: localizeText(choice.text),
    count: totals?.choices[choice.id] ?? 0,
  }));
  const blankCount = totals?.blank ?? 0;
  // As on the certificate, shares exclude blanks.
  const answerCount = Math.max(
    1,
    bars.reduce((sum, bar) => sum + bar.count, 0),
  );
  const digitCount = countDistinguishingDigits(bars.map(({ count }) => count / answerCount));
  const [leader, runnerUp] = [...bars].sort((first, second) => second.count - first.count);
  const margin = leader!.count - (runnerUp?.count ?? 0);
  return (
    <div>
      <h3 {...localizeText(question.text)} />
      <p>
        {margin === 0
          ? getText("result.tie")
          : getText("result.leader", { choice: leader!.label.children, margin })}
      </p>
      <ul class="bars">
        {bars.map(({ label, count }, index) => (
          <li key={index}>
            <div class="row">
              <span {...label} />
              <span>
                <strong>{formatPercentage(count / answerCount, digitCount)}</strong> ·{" "}
                <data value={count}>{formatNumber(count)}</data>
              </span>
            </div>
            <svg aria-hidden="true">
              <rect width={`${(100 * count) / answerCount}%`} height="100%" />
            </svg>
          </li>
        ))}
        <li>
          <div class="row">
            <span>{getText("blank")}</span>
            <data value={blankCount}>{formatNumber(blankCount)}</data>
          </div>
        </li>
      </ul>
    </div>
  );
}
