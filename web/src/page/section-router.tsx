import { useMemo } from "preact/hooks";
import type { Board } from "../client/board";
import { deferComponent } from "./components/deferred";
import { IdleWarning } from "./components/idle-warning";
import { combineScannedCodes } from "./vote/scanned-codes";
import { SendingBanner } from "./vote/sending-banner";
import { VoteSection } from "./vote/vote-section";
import { hasVoterData, type VoterEvent } from "./voter/state";
import { useVoter } from "./voter/use-voter";

const CheckSection = deferComponent(() => import("./check/forms"), "CheckSection");
const OpeningSection = deferComponent(() => import("./check/forms"), "OpeningSection");
const WatchSection = deferComponent(() => import("./watch/watch-section"), "WatchSection");
const SECTIONS = new Map(
  Object.entries({ check: CheckSection, test: OpeningSection, watch: WatchSection }),
);

/** The page's own links name a section. Any other address may be another person's. */
function listVisitEvents(
  { election }: Board,
  parameters: URLSearchParams,
  arrivalTimeMs: number,
): VoterEvent[] {
  if (parameters.has("voter") || parameters.has("code")) {
    const codes = combineScannedCodes(election, parameters);
    parameters.delete("code");
    return [
      {
        type: "openLetter",
        form: { voterNumber: parameters.get("voter") ?? "", codes },
        arrivalTimeMs,
      },
    ];
  }
  if (parameters.has("tracking") || parameters.has("opening")) return [{ type: "input" }];
  if (!parameters.has("page")) return [{ type: "leave" }];
  return parameters.get("page") === "vote" ? [{ type: "resume" }] : [];
}

/** Holds the voter's state, which outlives the sections, and shows the section of `parameters`. */
export function SectionRouter({
  board,
  parameters,
  arrivalTimeMs,
}: {
  board: Board;
  parameters: URLSearchParams;
  arrivalTimeMs: number;
}) {
  const visitEvents = useMemo(
    () => listVisitEvents(board, parameters, arrivalTimeMs),
    [parameters],
  );
  const voter = useVoter(board, visitEvents);
  const { clearCount, step } = voter.state;
  const arrivalClearCount = useMemo(() => clearCount, [parameters]);
  const sectionParameters = useMemo(
    () => (clearCount === arrivalClearCount ? parameters : new URLSearchParams()),
    [parameters, clearCount],
  );
  const Section = SECTIONS.get(parameters.get("page") ?? "") ?? VoteSection;
  return (
    <>
      <SendingBanner state={voter.state} isVoteSection={Section === VoteSection} />
      <Section key={sectionParameters} board={board} voter={voter} parameters={sectionParameters} />
      {Section !== WatchSection && (
        <IdleWarning voter={voter} hasData={Section !== VoteSection || hasVoterData(step)} />
      )}
    </>
  );
}
