import { hex, requireCheck } from "../../protocol/encoding";
import type { TiledLog } from "../board/tiled-log";
import type { FactsRecorder } from "../facts/recorder";
import { EntryError, type Failure, findFailure } from "../failure";
import { MAXIMUM_LOGGED_BALLOT_COUNT } from "../limits";
import { mapConcurrently } from "../threads/pipeline";
import type { TranscriptContext } from "./context";

const BALLOT_BATCH_SIZE = 1024;

function createEntryError(logIndex: number, { check, detail }: Failure): EntryError {
  const code = check === "encoding" ? "malformed" : check;
  return new EntryError(`entry.${code}`, `log entry ${logIndex} is invalid: ${detail}`, logIndex);
}

/** Applies the log to the state, or fails at its first invalid entry. Returns the ballot count. */
export async function replayLog(
  { state, runner, reportProgress, reportMisconduct }: TranscriptContext,
  log: TiledLog,
  facts: FactsRecorder,
): Promise<number> {
  // Raised only after the proofs of all earlier ballots have passed.
  let stateError: EntryError | undefined;

  async function* readBallotBatches() {
    const { unverifiedBallots } = state;
    for await (const { logIndex, entry, hash } of log.readEntries()) {
      const failure = findFailure(() =>
        state.applyEntry(entry, { logIndex, entryHash: hex.encode(hash) }),
      );
      stateError = failure && createEntryError(logIndex, failure);
      if (stateError) break;
      facts.recordEntry(entry, logIndex);
      reportProgress("log", logIndex + 1, log.size);
      if (unverifiedBallots.length === BALLOT_BATCH_SIZE) yield unverifiedBallots.splice(0);
    }
    if (unverifiedBallots.length > 0) yield unverifiedBallots.splice(0);
  }

  const results = mapConcurrently(readBallotBatches(), runner.threadCount, (ballots) =>
    runner.runTask("ballots", {
      electionId: state.election.id,
      electionKey: state.electionKey!,
      ballots,
    }),
  );
  let ballotCount = 0;
  for await (const [ballots, failure] of results) {
    if (failure) throw createEntryError(failure.logIndex, failure);
    ballotCount += ballots.length;
    requireCheck(
      ballotCount <= MAXIMUM_LOGGED_BALLOT_COUNT,
      "verifier.limit",
      `the log has more than ${MAXIMUM_LOGGED_BALLOT_COUNT} ballots; use mixvote audit`,
    );
  }
  if (stateError) throw stateError;
  for (const { invalidDeals } of Object.values(state.ceremonies)) {
    for (const [deal, complainers] of invalidDeals) {
      const members = [...complainers].sort((a, b) => a - b).join(", ");
      const detail = `complaints prove invalid shares for the members [${members}]`;
      reportMisconduct(deal, { check: "dkg.share", detail });
    }
  }
  return ballotCount;
}
