import { ByteReader, hex, requireCheck } from "../../protocol/encoding";
import type { TiledLog } from "../board/tiled-log";
import { getEntryAuthor, getEntryTypeName } from "../entry-header";
import type { FactsRecorder } from "../facts/recorder";
import { EntryError, type Failure, findFailure, formatTrustees } from "../failure";
import type { ElectionState } from "../state/election-state";
import type { EntryLocation } from "../state/trustee-entry";
import { mapConcurrently } from "../threads/pipeline";
import type { TranscriptContext } from "./context";

const BALLOT_BATCH_SIZE = 1024;

function createEntryError(
  entry: NonNullable<EntryError["entry"]>,
  { check, detail }: Failure,
): EntryError {
  const code = check === "encoding" ? "malformed" : check;
  const subject = `log entry ${entry.logIndex} is invalid (type ${entry.type}, author ${entry.author})`;
  return new EntryError(`entry.${code}`, `${subject}: ${detail}`, entry);
}

function applyEntry(
  state: ElectionState,
  entry: Uint8Array,
  location: EntryLocation,
): EntryError | undefined {
  const type = getEntryTypeName(entry);
  const failure = findFailure(() => {
    requireCheck(
      type !== "unknown",
      "encoding",
      `unknown entry type 0x${hex.encode(entry.subarray(0, 1))}`,
    );
    state.applyEntry(entry, location);
  });
  if (
    failure?.check === "premature" &&
    state.schedule.hasClosed &&
    !state.outcome &&
    !state.cascade.isSealed
  ) {
    const mixers = state.election.committees.mixer.members.filter(
      (mixer) => state.cascade.shuffles.get(mixer)?.decision !== "accepted",
    );
    failure.detail += `; no shuffle of ${formatTrustees(mixers)} is accepted`;
  }
  return (
    failure &&
    createEntryError({ logIndex: location.logIndex, type, author: getEntryAuthor(entry) }, failure)
  );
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
      stateError = applyEntry(state, entry, { logIndex, entryHash: hex.encode(hash) });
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
    if (failure) {
      const { ballot, logIndex } = ballots.find((logged) => logged.logIndex === failure.logIndex)!;
      const author = `roll index ${new ByteReader(ballot).readUint(4)}`;
      throw createEntryError({ logIndex, type: "ballot", author }, failure);
    }
    ballotCount += ballots.length;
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
