/** The facts as the lines that both verifiers print. */
import type { LocalizedText } from "../../protocol/manifest";
import type { Facts } from "./recorder";

/** Quotes each translation, so that no text can pass for a line of the report. */
function formatText(text: LocalizedText): string {
  return Object.entries(text)
    .map(([languageTag, translation]) => `${languageTag} ${JSON.stringify(translation)}`)
    .join(", ");
}

function formatTime(timeMs: number): string {
  if (timeMs >= Date.UTC(10_000, 0)) return "after the year 9999";
  return new Date(timeMs).toISOString().replace(".000", "");
}

function formatPeriod(startTimeMs: number, endTimeMs: number): string {
  return `${formatTime(startTimeMs)} to ${formatTime(endTimeMs)}`;
}

function formatDuration(durationMs: number): string {
  const minuteCount = Math.floor(durationMs / 60_000);
  const prefix = minuteCount ? `${Math.floor(minuteCount / 60)} h ${minuteCount % 60} min ` : "";
  return `${prefix}${(durationMs % 60_000) / 1000} s`;
}

function* formatSchedule({ schedule, availability, cancellation }: Facts) {
  yield `Polls scheduled: ${formatPeriod(schedule.opening_time_ms, schedule.closing_time_ms)}`;
  for (const change of schedule.changes) {
    const period = formatPeriod(change.opening_time_ms, change.closing_time_ms);
    yield `  Rescheduled at ${formatTime(change.time_ms)} by log entry ${change.log_index}: ${period}`;
  }
  const openedTime = schedule.opened_time_ms;
  yield `Polls opened: ${openedTime === undefined ? "never" : formatTime(openedTime)}`;
  for (const { start_time_ms, end_time_ms, ended_by } of schedule.suspensions) {
    yield `Polls suspended: ${formatPeriod(start_time_ms, end_time_ms)}, ended by ${ended_by}`;
  }
  yield `Polls closed: ${formatTime(schedule.closed_time_ms)}`;
  for (const { time_ms, log_index, embargo_time_ms, imposed } of schedule.embargo_extensions) {
    yield `Embargo ${imposed ? "imposed" : "extended"} at ${formatTime(time_ms)} by log entry ${log_index}: until ${formatTime(embargo_time_ms)}`;
  }
  if (cancellation) {
    const { time_ms, log_index, reason } = cancellation;
    yield `CANCELLED at ${formatTime(time_ms)} by log entry ${log_index}: ${JSON.stringify(reason)}`;
  }
  const uptime = formatDuration(availability.uptime_ms);
  yield `Uptime while polls were open: ${uptime} of ${formatDuration(availability.scheduled_duration_ms)} scheduled`;
  const threshold = formatDuration(availability.maximum_tick_gap_ms);
  const total = formatDuration(availability.outage_duration_ms);
  yield `Outages (gaps between ticks above ${threshold}): ${availability.outage_count}, in total ${total}`;
  for (const outage of availability.longest_outages) {
    yield `  ${formatDuration(outage.duration_ms)} from ${formatTime(outage.start_time_ms)}`;
  }
}

function* formatReissues({ reissues }: Facts) {
  yield (
    `Reissues: ${reissues.count}, of ${reissues.credential_count} credentials; ` +
    `${reissues.after_ballot_count} after the credential had voted`
  );
  for (const hour of reissues.hours) {
    yield `  ${hour.count} from ${formatPeriod(hour.first_time_ms, hour.last_time_ms)}`;
  }
  yield (
    `Ballots cast after a reissue: ${reissues.ballot_count}; ` +
    `${reissues.current_ballot_count} current at the close; ` +
    `${reissues.replaced_ballot_count} replaced a ballot of an earlier key`
  );
}

export function* formatFacts(facts: Facts): Generator<string> {
  yield facts.rehearsal ? "REHEARSAL: this election is not binding" : "Binding election";
  yield `Title: ${formatText(facts.title)}`;
  for (const { id, text, choices } of facts.questions) {
    yield `Question ${id}: ${formatText(text)}`;
    yield* choices.map((choice) => `  Choice ${choice.id}: ${formatText(choice.text)}`);
  }
  const { size, repeated_key_count, first_repeated_indexes } = facts.roll;
  yield `Roll: ${size} credentials, ${repeated_key_count} with a repeated key`;
  if (repeated_key_count > 0) {
    yield `  First roll indexes with a repeated key: [${first_repeated_indexes.join(", ")}]`;
  }
  yield* formatSchedule(facts);
  if (facts.revocations) {
    const { paper_count, ineligible_count, eligible_voter_count } = facts.revocations;
    yield `Revocations: ${paper_count} for paper, ${ineligible_count} ineligible; ${eligible_voter_count} eligible voters remain`;
  }
  yield* formatReissues(facts);
  for (const { complainer, dealer, time_ms, log_index } of facts.late_complaints) {
    yield (
      `Complaint after the key was final: ${complainer} against ${dealer}, ` +
      `at ${formatTime(time_ms)} in log entry ${log_index}`
    );
  }
  yield `The outcome was final after ${facts.outcome_log_size} entries, with the root ${facts.outcome_log_root}`;
}
