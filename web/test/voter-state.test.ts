import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { IDLE_TIMEOUT_MS, type Stage, type VoterEvent } from "../src/page/voter/state";
import { QUESTION_COUNT, SimulatedDevice } from "./voter/simulated-device";

const SEED_COUNT = 150;
const ACTION_COUNT = 200;
const ROLL_INDEXES = [0, 1];
const BUTTONS = [
  "submit",
  "revote",
  "challenge",
  "reencrypt",
  "cast",
  "stop",
  "finish",
  "leave",
] as const;
const NEXT_STAGES: Partial<Record<Stage, Stage[]>> = {
  open: ["open", "open", "suspended", "closed"],
  suspended: ["open", "closed"],
  closed: ["counted"],
};

type Choose = <T>(values: readonly T[]) => T;

/** The Park-Miller generator. */
function createChooser(seed: number): Choose {
  let state = seed * 7919;
  return (values) => values[(state = (state * 48_271) % 2_147_483_647) % values.length]!;
}

function enterCodes(device: SimulatedDevice, choose: Choose): void {
  const rollIndex = choose(ROLL_INDEXES);
  device.enterCodes(
    rollIndex,
    String(choose([rollIndex, rollIndex, ...ROLL_INDEXES])),
    choose([true, false]),
  );
}

/** Does what the current screen asks for, so that sequences reach the late steps. */
function followScreen(device: SimulatedDevice, choose: Choose): void {
  const { step } = device;
  const performActions = (...events: VoterEvent[]) =>
    events.forEach((event) => device.performAction(event));
  if (step.name === "codes" && !step.isSubmitted) {
    enterCodes(device, choose);
    performActions({ type: "submit" });
  } else if (step.name === "ballot" && step.index < QUESTION_COUNT) {
    performActions(
      { type: "answer", answer: choose([0, 1, 2]) },
      { type: "navigate", index: step.index + 1 },
    );
  } else if (step.name === "ballot") {
    performActions({ type: choose(["cast", "cast", "challenge", "reencrypt"] as const) });
  } else {
    choose([...device.board.requests, undefined])?.advanceRequest();
  }
}

function listActions(device: SimulatedDevice, choose: Choose): (() => void)[] {
  const { board } = device;
  const advanceTime = (durationMs: number) => {
    board.timeMs += durationMs;
    // After a sleep, an input can precede every timer.
    if (choose([true, false])) device.performAction({ type: "cast" });
    else device.tabs[0]!.store.dispatchEvent({ type: "tick" });
  };
  const weightedActions: [number, () => void][] = [
    [50, () => followScreen(device, choose)],
    [15, () => choose([...board.requests, undefined])?.advanceRequest()],
    [5, () => choose([...board.requests, undefined])?.dropRequest()],
    [8, () => device.performAction({ type: choose(BUTTONS) })],
    [2, () => device.performAction({ type: "navigate", index: choose([0, 1, 2, 3]) })],
    [2, () => device.performAction({ type: "answer", answer: choose([0, 1, 2]) })],
    [2, () => enterCodes(device, choose)],
    [3, () => device.loadPage(choose([true, true, false]))],
    [2, () => device.openTab()],
    [1, () => device.closeTab()],
    [5, () => device.showTab(choose(device.tabs))],
    [8, () => advanceTime(choose([1000, 7000]))],
    [1, () => advanceTime(choose([IDLE_TIMEOUT_MS - 1000, IDLE_TIMEOUT_MS]))],
    [4, () => board.stage === "open" && board.castOnOtherDevice(choose(ROLL_INDEXES))],
    [1, () => (board.stage = choose(NEXT_STAGES[board.stage] ?? [board.stage]))],
    [10, () => device.step.name === "receipt" && device.performAction({ type: "revote" })],
  ];
  return weightedActions.flatMap(([weight, action]) =>
    Array.from({ length: weight }, () => action),
  );
}

async function runSequence(seed: number, reachedScreens: Set<string>): Promise<void> {
  const device = new SimulatedDevice();
  const { requests, records } = device.board;
  const choose = createChooser(seed);
  const actions = listActions(device, choose);
  device.openTab();
  for (let count = 0; count < ACTION_COUNT; count++) {
    choose(actions)();
    await setImmediate();
    device.verifyProperties();
    const { step } = device;
    reachedScreens.add(step.name === "receipt" ? (step.check?.status ?? "unchecked") : step.name);
  }

  if (device.board.stage === "suspended") device.board.stage = "open";
  for (let roundCount = 0; requests.size > 0; roundCount++) {
    assert.ok(roundCount < 20, "requests continue on a working network");
    Array.from(requests).forEach((request) => request.advanceRequest());
    await setImmediate();
  }
  assert.ok(
    [...records.values()].every(({ outcome, isStopped }) => outcome || isStopped),
    "a ballot is no longer sent",
  );
  const signedInTabs = device.tabs.filter((tab) => {
    device.showTab(tab);
    device.verifyProperties();
    return device.step.name !== "codes";
  });
  assert.ok(signedInTabs.length <= 1, "several tabs are signed in");
}

test("the voter's state keeps its properties over random actions, tabs, reloads and failures", async () => {
  const reachedScreens = new Set<string>();
  for (let seed = 1; seed <= SEED_COUNT; seed++) {
    await runSequence(seed, reachedScreens).catch((cause: unknown) => {
      throw new Error(`seed ${seed} failed: ${cause}`, { cause });
    });
  }
  assert.deepEqual(
    [...reachedScreens].sort().join(" "),
    "ballot codes counted noBallot refused replaced saved sending stopped unchecked",
  );
});
