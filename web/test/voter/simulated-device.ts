/** A browser with several tabs, each running the page's store, and the properties that they must keep. */
import assert from "node:assert/strict";
import { StorageArea } from "../../src/page/storage";
import {
  hasVoterData,
  IDLE_TIMEOUT_MS,
  type Step,
  UNCONFIRMED_DELAY_MS,
  type VoterEvent,
} from "../../src/page/voter/state";
import { VoterStore } from "../../src/page/voter/store";
import { VoterStorage } from "../../src/page/voter/voter-storage";
import { SECRET_PREFIX, SimulatedBoard } from "./simulated-board";

export const QUESTION_COUNT = 2;

export interface Tab {
  store: VoterStore;
  values: Map<string, string>;
  /** The voter whose code was last entered here, unless the tab must have forgotten it since. */
  rollIndex?: number;
  inputTimeMs: number;
  /** When the reader last loaded this tab, returned to it or submitted codes in it. */
  arrivalTimeMs: number;
}

function createArea(values: Map<string, string>): StorageArea {
  return new StorageArea(() => ({
    length: values.size,
    key: (index) => [...values.keys()][index] ?? null,
    getItem: (key) => values.get(key) ?? null,
    setItem: (key, value) => void values.set(key, value),
    removeItem: (key) => void values.delete(key),
    clear: () => values.clear(),
  }));
}

export class SimulatedDevice {
  readonly board = new SimulatedBoard();
  /** The first tab is the visible one. The others get no events but responses, as if frozen. */
  tabs: Tab[] = [];
  private readonly values = new Map<string, string>();
  private readonly openedRandomness = new Set<bigint>();
  private sessionCount = 0;

  get step(): Step {
    return this.tabs[0]!.store.state.step;
  }

  openTab(): void {
    const { timeMs } = this.board;
    this.tabs.unshift({ values: new Map(), inputTimeMs: timeMs } as Tab);
    this.loadPage(false);
  }

  loadPage(isReload: boolean): void {
    const tab = this.tabs[0]!;
    tab.store?.closeStore();
    tab.arrivalTimeMs = this.board.timeMs;
    if (!isReload) tab.rollIndex = undefined;
    tab.store = new VoterStore({
      tasks: this.board,
      storage: new VoterStorage(createArea(this.values), createArea(tab.values)),
      questionCount: QUESTION_COUNT,
      isReload,
      getTimeMs: () => this.board.timeMs,
      isVisible: () => this.tabs[0] === tab,
      generateSessionId: () => String(++this.sessionCount),
      onChange: () => undefined,
    });
  }

  closeTab(): void {
    this.tabs.shift()!.store.closeStore();
    if (this.tabs.length === 0) this.openTab();
    else this.showTab(this.tabs[0]!);
  }

  showTab(tab: Tab): void {
    this.tabs = [tab, ...this.tabs.filter((other) => other !== tab)];
    tab.arrivalTimeMs = this.board.timeMs;
    tab.store.dispatchEvent({ type: "resume" });
  }

  enterCodes(rollIndex: number, voterNumber: string, isScanned: boolean): void {
    const code = SECRET_PREFIX + rollIndex;
    if (isScanned) this.performAction({ type: "openLetter", form: { voterNumber, codes: [code] } });
    if (this.step.name !== "codes") return;
    this.performAction({ type: "editVoterNumber", text: voterNumber });
    this.performAction({ type: "editCode", index: 0, text: code });
    Object.assign(this.tabs[0]!, { rollIndex, arrivalTimeMs: this.board.timeMs });
  }

  performAction(event: VoterEvent): void {
    const tab = this.tabs[0]!;
    const { records, timeMs } = this.board;
    if (timeMs - tab.inputTimeMs >= IDLE_TIMEOUT_MS) tab.rollIndex = undefined;
    tab.inputTimeMs = timeMs;
    tab.store.dispatchEvent({ type: "input" });
    const { step } = this;
    const recordCount = records.size;
    tab.store.dispatchEvent(event);

    for (const { ballot, answers, randomness } of [...records.values()].slice(recordCount)) {
      assert.ok(
        event.type === "cast" && step.name === "ballot" && step.index === QUESTION_COUNT,
        "cast without a review",
      );
      assert.deepEqual([ballot.rollIndex, answers], [tab.rollIndex, step.answers]);
      assert.ok(!this.openedRandomness.has(randomness), "a tested ballot was cast");
    }
    const isStop = event.type === "stop" && step.name === "sending";
    if (isStop) this.board.getRecord(step.ballot).isStopped = true;
    if (isStop || event.type === "finish")
      for (const other of this.tabs.slice(isStop ? 1 : 0)) other.rollIndex = undefined;
  }

  verifyProperties(): void {
    const { step, board } = this;
    const tab = this.tabs[0]!;
    if (tab.rollIndex === undefined || board.timeMs - tab.inputTimeMs >= IDLE_TIMEOUT_MS)
      assert.ok(!hasVoterData(step), `step ${step.name} outlived its session`);
    if (step.name === "ballot") {
      assert.equal(step.keys.credential.rollIndex, tab.rollIndex);
      if (step.draft?.use === "opened") this.openedRandomness.add(step.draft.randomness);
    }
    if ("ballot" in step) assert.equal(step.ballot.rollIndex, tab.rollIndex);
    if (step.name === "receipt") {
      const { ballot, outcome, replacementTimeMs = Infinity } = board.getRecord(step.receipt);
      assert.equal(ballot.rollIndex, tab.rollIndex);
      assert.ok(outcome && "receipt" in outcome, "the ballot is not logged");
      if (step.check?.status === "saved")
        assert.ok(
          replacementTimeMs > tab.arrivalTimeMs - UNCONFIRMED_DELAY_MS,
          "a replaced ballot is called saved",
        );
      if (step.check?.status === "counted")
        assert.deepEqual([board.stage, replacementTimeMs], ["counted", Infinity]);
    }

    const storedValues = [...this.values.values()];
    assert.doesNotMatch([...storedValues, ...tab.values.values()].join(), /secret|answers/);
    for (const [entry, { outcome, isStopped }] of board.records) {
      if (isStopped) assert.ok(!storedValues.includes(entry), "a stopped ballot is still stored");
      else
        assert.ok(outcome || storedValues.includes(entry), "a ballot without an outcome was lost");
    }
  }
}
