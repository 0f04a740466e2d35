import { useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import { Board } from "../client/board";
import { waitFor } from "../client/http";
import { ReplicaPool } from "../client/replicas";
import { hex, utf8ToBytes } from "../protocol/encoding";
import { deferComponent } from "./components/deferred";
import { Heading, Outcome } from "./components/layout";
import { useTask } from "./components/use-task";
import { Frame } from "./frame";
import { trackLink } from "./link-expiry";
import { buildFragment, type Connection, consumeFragment, resolveConnection } from "./location";
import { SectionRouter } from "./section-router";
import { loadLanguage, loadLetterLanguage, saveLanguage, saveLetterLanguage } from "./storage";
import { getText, loadTexts, type MessageKey, selectLanguage } from "./text";

const TRANSIENT_PROBLEMS: MessageKey[] = [
  "error.interrupted",
  "error.offline",
  "error.unreachable",
];
const RECONNECT_DELAY_MS = 10_000;
const FIRST_TEXTS_TIMEOUT_MS = 3000;
const SetupScreen = deferComponent(() => import("./check/forms"), "SetupScreen");

async function openBoard(connection: Connection): Promise<Board> {
  const { electionId, replicaUrls, statusUrls, manifest = "", clockOffsetMs = 0 } = connection;
  const board = await Board.connect(hex.decode(electionId), replicaUrls, utf8ToBytes(manifest));
  board.mirrors = statusUrls && new ReplicaPool(statusUrls);
  board.clockOffsetMs = clockOffsetMs;
  return board;
}

export function Application() {
  const [parameters, setParameters] = useState(consumeFragment);
  useLayoutEffect(() => addEventListener("hashchange", () => setParameters(consumeFragment())), []);
  return <ElectionPage key={buildFragment({})} parameters={parameters} />;
}

function ElectionPage({ parameters }: { parameters: URLSearchParams }) {
  const [board, setBoard] = useState<Board | "unconfigured">();
  const election = board instanceof Board ? board.election : undefined;
  const { problem, runTask } = useTask();
  const arrivalTimeMs = useMemo(() => Date.now(), [parameters]);
  const getLink = useMemo(() => trackLink(parameters, arrivalTimeMs), [parameters]);
  const link = useMemo(getLink, [getLink, board]);

  // The voter's choice precedes the letter's language, which precedes the browser's.
  const [chosenLanguage, setChosenLanguage] = useState({ tag: "" });
  const preferredTag = useRef("");
  useMemo(() => {
    const letterTag = parameters.get("lang");
    if (letterTag) saveLetterLanguage(letterTag);
  }, [parameters]);
  const [loadCount, setLoadCount] = useState(0);
  const missingLanguage = useMemo(() => {
    preferredTag.current = loadLanguage() || loadLetterLanguage() || preferredTag.current;
    return selectLanguage([preferredTag.current, ...navigator.languages], election?.manifest);
  }, [chosenLanguage, parameters, election, loadCount]);
  // The first screen waits for its texts, but not for a host that fails to send them.
  const [isFirstLoad, setIsFirstLoad] = useState(Boolean(missingLanguage));
  useLayoutEffect(() => {
    if (!missingLanguage) return;
    setTimeout(() => setIsFirstLoad(false), FIRST_TEXTS_TIMEOUT_MS);
    void loadTexts(missingLanguage)
      .catch(() => waitFor(RECONNECT_DELAY_MS * (1 + Math.random())))
      .then(() => setLoadCount((count) => count + 1));
  }, [missingLanguage, chosenLanguage, loadCount]);

  function changeLanguage(tag: string): void {
    saveLanguage(tag);
    setChosenLanguage({ tag });
  }

  const connectToBoard = () =>
    runTask(async () => {
      const connection = await resolveConnection();
      setBoard(connection ? await openBoard(connection) : "unconfigured");
    });
  useLayoutEffect(() => void connectToBoard(), []);
  useLayoutEffect(() => {
    if (!problem || !TRANSIENT_PROBLEMS.includes(problem.key)) return undefined;
    const timer = setTimeout(connectToBoard, RECONNECT_DELAY_MS * (1 + Math.random()));
    return () => clearTimeout(timer);
  }, [problem]);

  function renderContent() {
    if (problem) {
      return (
        <>
          <Outcome tone="danger" title="error.title">
            <p>{getText(problem.key)}</p>
          </Outcome>
          <button onClick={connectToBoard}>{getText("retry")}</button>
        </>
      );
    }
    if (board === undefined) return <Heading>{getText("loading")}</Heading>;
    if (board === "unconfigured") return <SetupScreen parameters={parameters} />;
    return <SectionRouter board={board} parameters={link} arrivalTimeMs={arrivalTimeMs} />;
  }

  if (missingLanguage && isFirstLoad && loadCount === 0) return null;
  return (
    <Frame
      election={election}
      page={parameters.get("page") ?? "vote"}
      onLanguageChange={changeLanguage}
    >
      {renderContent()}
    </Frame>
  );
}
