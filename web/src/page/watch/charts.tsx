import type { Status } from "../../client/status";
import { hex } from "../../protocol/encoding";
import type { Election, Question } from "../../protocol/manifest";
import { Card, DownloadButton } from "../components/layout";
import { formatDateTime, formatNumber, getText, localizeText } from "../text";
import type { Claims } from "./claims";
import { formatPercentage } from "./formats";

const MAXIMUM_DIGIT_COUNT = 8;

type Result = NonNullable<Status["result"]>;

interface TurnoutProperties {
  status: Status;
  history?: Claims["history"];
}

export function TurnoutCard({
  status,
  history,
  rollSize,
}: TurnoutProperties & { rollSize: number }) {
  const count = status.turnout.voter_count;
  const { reissue_count = 0, paper_count = 0, ineligible_count = 0 } = status.roll_changes ?? {};
  // As on the certificate, the turnout excludes revoked voters.
  const total = rollSize - paper_count - ineligible_count;
  return (
    <Card title="turnout.title">
      <p>
        <strong class="figure">{formatPercentage(count / Math.max(1, total))}</strong>{" "}
        {getText("turnout.count", { count, total })}
      </p>
      {count > 0 && <TurnoutChart status={status} history={history} />}
      {reissue_count + paper_count + ineligible_count > 0 && (
        <p class="hint">
          {getText("turnout.changes", {
            reissued: reissue_count,
            paper: paper_count,
            ineligible: ineligible_count,
          })}
        </p>
      )}
    </Card>
  );
}

function TurnoutChart({ status, history = [] }: TurnoutProperties) {
  const count = status.turnout.voter_count;
  const startMs = status.open_time_ms;
  const endMs = Math.max(startMs + 1, Math.min(status.board_time_ms, status.close_time_ms));
  const samples = history
    .filter(
      (sample) =>
        sample.time_ms >= startMs && sample.time_ms < endMs && sample.voter_count <= count,
    )
    .map(
      (sample) =>
        `${(100 * (sample.time_ms - startMs)) / (endMs - startMs)},${100 - (100 * sample.voter_count) / count}`,
    );
  const points = ["0,100", ...samples, "100,0"].join(" ");
  const start = formatDateTime(startMs);
  const end = formatDateTime(endMs);
  return (
    <div
      class="turnout-chart"
      role="img"
      aria-label={getText("turnout.chart", { start, end, count })}
    >
      <div>{formatNumber(count)}</div>
      <svg viewBox="0 0 100 100" preserveAspectRatio="none">
        <polygon points={`${points} 100,100`} />
        <polyline points={points} />
      </svg>
      <div class="row">
        <span>{start}</span>
        <span>{end}</span>
      </div>
    </div>
  );
}

export function ResultCard({
  election,
  result,
  timeMs,
}: {
  election: Election;
  result: Result;
  timeMs: number;
}) {
  const { questions } = election.manifest;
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
      <p class="hint">{getText("result.summaryOnly")}</p>
      <div class="actions">
        <DownloadButton
          label="result.download"
          fileName="result-summary.json"
          content={JSON.stringify(
            { format_version: 1, election_id: hex.encode(election.id), ...result },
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
