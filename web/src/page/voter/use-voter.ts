/** Connects the voter's store to the browser. */
import { useLayoutEffect, useMemo, useState } from "preact/hooks";
import type { Board } from "../../client/board";
import { hex } from "../../protocol/encoding";
import { expireLinks } from "../link-expiry";
import { FINISH_CHANNEL, SESSION_CHANNEL } from "../session-channel";
import { saveLanguage, saveLetterLanguage, StorageArea } from "../storage";
import { deleteScannedCodes } from "../vote/scanned-code-storage";
import type { VoterEvent, VoterState } from "./state";
import { VoterStore } from "./store";
import { createVoterTasks } from "./tasks";
import { VoterStorage } from "./voter-storage";

const TICK_INTERVAL_MS = 1000;

export type DispatchEvent = (event: VoterEvent) => void;

export interface Voter {
  state: VoterState;
  dispatchEvent: DispatchEvent;
}

/** A phone may discard a hidden tab, and load it again when the voter returns. */
function isReload(): boolean {
  const [timing] = performance.getEntriesByType("navigation") as PerformanceNavigationTiming[];
  // After a reload has failed offline, Chromium reports the next one as a replacement.
  const { navigation } = globalThis as { navigation?: { activation?: { navigationType: string } } };
  return (
    timing?.type === "reload" ||
    navigation?.activation?.navigationType === "replace" ||
    ("wasDiscarded" in document && document.wasDiscarded === true)
  );
}

function createStore(board: Board, onChange: (state: VoterState) => void): VoterStore {
  const prefix = `${hex.encode(board.election.id)}/`;
  const deviceArea = new StorageArea(() => localStorage, prefix);
  return new VoterStore({
    tasks: createVoterTasks(board),
    storage: new VoterStorage(deviceArea, new StorageArea(() => sessionStorage, prefix)),
    questionCount: board.election.manifest.questions.length,
    isReload: isReload(),
    getTimeMs: () => Date.now(),
    isVisible: () => !document.hidden,
    generateSessionId: () => Math.random().toString(36),
    onSessionEnd() {
      expireLinks();
      if (deviceArea.hasFailed) SESSION_CHANNEL?.postMessage(null);
    },
    onChange(state) {
      if (state.step.name !== "codes") deleteScannedCodes();
      if (state.notice?.cause === "otherTab") saveLetterLanguage(undefined);
      onChange(state);
    },
  });
}

/** `visitEvents` are dispatched once for each new array, before anything of that visit is rendered. */
export function useVoter(board: Board, visitEvents: VoterEvent[]): Voter {
  const [, setState] = useState<VoterState>();
  const [store] = useState(() => createStore(board, setState));
  useMemo(() => visitEvents.forEach((event) => store.dispatchEvent(event)), [visitEvents]);

  useLayoutEffect(() => {
    const controller = new AbortController();
    const options = { signal: controller.signal };
    const dispatchTick = () => store.dispatchEvent({ type: "tick" });
    const timer = setInterval(dispatchTick, TICK_INTERVAL_MS);
    addEventListener("storage", dispatchTick, options);
    SESSION_CHANNEL?.addEventListener("message", () => store.endSession(), options);
    FINISH_CHANNEL?.addEventListener("message", () => saveLetterLanguage(undefined), options);
    addEventListener("focus", dispatchTick, options);
    document.addEventListener(
      "visibilitychange",
      () => store.dispatchEvent({ type: document.hidden ? "tick" : "resume" }),
      options,
    );
    // The back/forward cache would otherwise keep a voter signed in.
    addEventListener(
      "pageshow",
      (event) => event.persisted && store.dispatchEvent({ type: "leave" }),
      options,
    );
    return () => {
      controller.abort();
      clearInterval(timer);
      store.closeStore();
    };
  }, []);

  function dispatchEvent(event: VoterEvent): void {
    store.dispatchEvent(event);
    if (event.type !== "finish") return;
    deleteScannedCodes();
    saveLanguage(undefined);
    saveLetterLanguage(undefined);
    FINISH_CHANNEL?.postMessage(null);
  }
  return { state: store.state, dispatchEvent };
}
