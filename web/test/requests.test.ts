/** Which replicas the page asks, and when, in simulated time. */
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Board } from "../src/client/board";
import { waitFor } from "../src/client/http";
import { ReplicaPool } from "../src/client/replicas";
import type { Status } from "../src/client/status";
import { fetchSchedule, StatusWatcher } from "../src/client/status-watcher";
import { convertToProblem } from "../src/page/problem";
import { createVoterTasks } from "../src/page/voter/tasks";
import { MockBoard } from "./mock/board";

const URLS = Array.from({ length: 7 }, (_, index) => `http://localhost/${index}`);
const ROUND_TRIP_MS = 40;
const CAST_LATENCY_MS = 200;

/** Returns a request's latency, which may be Infinity, or "overloaded". */
type Behavior = (replicaIndex: number, isCast: boolean) => number | "overloaded" | undefined;

/** The page's random order is that of the replica indexes. */
function startNetwork(context: TestContext, getBehavior: Behavior = () => undefined) {
  const mock = new MockBoard(URLS.length);
  const requests: { replicaIndex: number; isCast: boolean; timeMs: number }[] = [];
  context.mock.timers.enable({ apis: ["setTimeout", "Date"], now: 1_000_000 });
  context.mock.method(Math, "random", () => 0);
  context.mock.method(
    globalThis,
    "fetch",
    async (text: string, { body }: { body?: Uint8Array }) => {
      const url = new URL(text);
      const replicaIndex = Number.parseInt(url.pathname.slice(1));
      const isCast = body !== undefined;
      const behavior =
        getBehavior(replicaIndex, isCast) ?? (isCast ? CAST_LATENCY_MS : ROUND_TRIP_MS);
      requests.push({ replicaIndex, isCast, timeMs: Date.now() });
      if (behavior === "overloaded") return Response.json({ error: behavior }, { status: 503 });
      await (behavior === Infinity ? new Promise(() => undefined) : waitFor(behavior));
      return mock.handleRequest(replicaIndex, url, body);
    },
  );

  async function runUntilSettled<T>(promise: Promise<T>): Promise<T> {
    const settlement = Promise.allSettled([promise]);
    while (!(await Promise.race([settlement, setImmediate(false)]))) context.mock.timers.tick(10);
    return promise;
  }

  /** Does what a voter's page does, and returns the cast's latency. */
  async function castVote(): Promise<number> {
    const board = await Board.connect(mock.election.id, URLS);
    const tasks = createVoterTasks(board);
    await fetchSchedule(board);
    const { keys } = await tasks.identifyVoter({ voterNumber: "1", codes: mock.getCodes(1) });
    const startTimeMs = Date.now();
    assert.ok(
      "receipt" in
        (await board.castBallot(tasks.signBallot(keys!, tasks.encryptAnswers(keys!, [1, 1])))),
    );
    return Date.now() - startTimeMs;
  }

  const watcher = new StatusWatcher(new Board(mock.election, new ReplicaPool(URLS)));
  async function pollStatus() {
    context.mock.timers.tick(3000);
    const view = await runUntilSettled(watcher.refreshView());
    return { ...view, replicaIndexes: requests.splice(0).map(({ replicaIndex }) => replicaIndex) };
  }
  return {
    mock,
    requests,
    pollStatus,
    runUntilSettled,
    castVote: () => runUntilSettled(castVote()),
  };
}

test("a voter contacts f + 1 replicas, and casts once to the fastest", async (context) => {
  const { requests, castVote } = startNetwork(context, (index, isCast) =>
    isCast ? undefined : [90, 70, 40][index],
  );
  await castVote();
  assert.deepEqual(
    requests.map(({ replicaIndex }) => replicaIndex),
    [0, 0, 0, 1, 2, 2],
  );
});

test("two silent replicas do not delay the cast", async (context) => {
  const { castVote } = startNetwork(context, (index) => (index < 2 ? Infinity : undefined));
  assert.equal(await castVote(), CAST_LATENCY_MS);
});

test("two replicas that answer only lookups delay the cast by less than 1 s", async (context) => {
  const { requests, castVote } = startNetwork(context, (index, isCast) =>
    isCast && index < 2 ? Infinity : undefined,
  );
  assert.ok((await castVote()) < 1000);
  assert.equal(new Set(requests.map(({ replicaIndex }) => replicaIndex)).size, 3);
});

for (const behavior of [1900, "overloaded"] as const) {
  test(`a board whose casts are ${behavior} gets f + 1 of them in the first second`, async (context) => {
    let castCount = 0;
    const { requests, castVote } = startNetwork(context, (_, isCast) =>
      isCast && ++castCount <= 7 ? behavior : undefined,
    );
    await castVote();
    const casts = requests.filter(({ isCast }) => isCast);
    assert.equal(casts.filter(({ timeMs }) => timeMs < casts[0]!.timeMs + 1000).length, 3);
  });
}

test("a cast during an outage retries one replica at a time, and ends soon after it", async (context) => {
  const outageMs = 19_000;
  let endTimeMs = Infinity;
  const { requests, castVote } = startNetwork(context, (_, isCast) => {
    if (isCast) endTimeMs = Math.min(endTimeMs, Date.now() + outageMs);
    return isCast && Date.now() < endTimeMs ? "overloaded" : undefined;
  });
  assert.ok((await castVote()) < outageMs + 5000);
  const retryCount = requests.filter(({ isCast }) => isCast).length - URLS.length;
  assert.ok(retryCount <= 7, `${retryCount} retries`);
});

test("a watcher asks one replica, and f + 1 when the phase changes", async (context) => {
  const { mock, pollStatus } = startNetwork(context);
  assert.equal((await pollStatus()).replicaIndexes.length, 3);
  for (let count = 0; count < 20; count++)
    assert.deepEqual((await pollStatus()).replicaIndexes, [0]);
  mock.stage = "closed";
  const { status, condition, replicaIndexes } = await pollStatus();
  assert.deepEqual([status?.phase, condition, replicaIndexes], ["mixing", "live", [0, 0, 1, 2]]);
});

test("f replicas can neither announce nor conceal a phase or an outage", async (context) => {
  const { mock, pollStatus } = startNetwork(context);
  const frozenStatus = (await pollStatus()).status!;
  for (const lie of [
    { phase: "finished" },
    { replica: { ...frozenStatus.replica, availability: "no_recent_tick" } },
  ] as const) {
    const { replicaIndexes } = await pollStatus();
    mock.alterStatus = (status) =>
      [replicaIndexes[0], 1].includes(status.replica.index) ? { ...status, ...lie } : status;
    const { status, condition } = await pollStatus();
    assert.deepEqual([status?.phase, condition], ["voting", "live"]);
  }
  const { replicaIndexes } = await pollStatus();
  mock.alterStatus = (status) =>
    status.replica.index === replicaIndexes[0] ? frozenStatus : status;
  mock.stage = "closed";
  for (let count = 0; count < 10; count++) await pollStatus();
  assert.equal((await pollStatus()).status?.phase, "mixing");
});

test("one replica behind f + 1 URLs confirms no status", async (context) => {
  const { mock, pollStatus } = startNetwork(context);
  mock.alterStatus = (status) =>
    status.replica.index < 3
      ? {
          ...status,
          phase: "suspended",
          replica: { ...status.replica, index: 0, availability: "no_recent_tick" },
        }
      : status;
  const { status, condition } = await pollStatus();
  assert.deepEqual([status?.phase, condition], ["voting", "live"]);
});

test("a watcher distinguishes error responses from a lost connection", async (context) => {
  let behavior: ReturnType<Behavior> = "overloaded";
  const { pollStatus } = startNetwork(context, () => behavior);
  assert.equal((await pollStatus()).isConnected, true);
  behavior = Infinity;
  assert.equal((await pollStatus()).isConnected, false);
});

test("f replicas cannot announce an outage while the others are unreachable", async (context) => {
  const { mock, pollStatus } = startNetwork(context, (index) => (index < 2 ? undefined : Infinity));
  mock.stallTimeMs = 1000;
  assert.equal((await pollStatus()).condition, "unconfirmed");
});

test("a watcher that starts during an outage recovers, and its turnout never decreases", async (context) => {
  const { mock, pollStatus } = startNetwork(context);
  mock.castBallot(1);
  mock.stallTimeMs = 1000;
  assert.equal((await pollStatus()).condition, "interrupted");
  assert.equal((await pollStatus()).replicaIndexes.length, 1);
  mock.stallTimeMs = undefined;
  assert.equal((await pollStatus()).condition, "live");
  mock.alterStatus = (status) => ({ ...status, turnout: { voter_count: 0, history: [] } });
  assert.equal((await pollStatus()).status?.turnout.voter_count, 1);
});

const MIXER = { role: "mixer", index: 0 } as const;
const RESULT = {
  outcome: "certified",
  counted_ballot_count: 0,
  invalid_ballot_count: 0,
  tally: {},
} as const;
const FALSE_FIELDS: Record<string, Partial<Status>> = {
  turnout: { turnout: { voter_count: 9, history: [] } },
  exclusion: { trustees: [{ node: MIXER, commitment: "accepted", cascade: "excluded" }] },
  "rejected commitment": { trustees: [{ node: MIXER, commitment: "rejected", cascade: "absent" }] },
  "rejected shuffle": { cascade: [{ node: MIXER, start_time_ms: 1, outcome: "rejected" }] },
  accusation: { cascade: [{ node: MIXER, start_time_ms: 1, outcome: "accepted", evidence: "x" }] },
};

for (const [name, fields] of Object.entries(FALSE_FIELDS)) {
  for (const stage of ["closed", "counted"] as const) {
    test(`f replicas cannot show a false ${name} for a ${stage} election`, async (context) => {
      const { mock, pollStatus } = startNetwork(context);
      mock.stage = stage;
      mock.alterStatus = (status) => ({
        ...status,
        result: stage === "counted" ? RESULT : undefined,
        ...(status.replica.index < 2 && fields),
      });
      const { status, condition } = await pollStatus();
      assert.equal(condition, "live");
      assert.ok(status!.replica.index >= 2, "the page shows a false document");
    });
  }
}

test("f replicas cannot hide the shuffles of a sealed cascade", async (context) => {
  const { mock, pollStatus } = startNetwork(context);
  mock.stage = "closed";
  mock.alterStatus = (status) => ({
    ...status,
    phase: "embargoed",
    cascade:
      status.replica.index < 2 ? [] : [{ node: MIXER, start_time_ms: 1, outcome: "accepted" }],
  });
  assert.equal((await pollStatus()).status?.cascade.length, 1);
});

test("any f + 1 finished logs of different lengths show the result", async (context) => {
  const { mock, pollStatus } = startNetwork(context, (index) => (index < 3 ? undefined : Infinity));
  mock.stage = "counted";
  mock.alterStatus = (status) => {
    const { index } = status.replica;
    return {
      ...status,
      result: RESULT,
      board_time_ms: index * 3_600_000,
      replica: { ...status.replica, log_size: 10 + index },
      turnout: { voter_count: 0, history: [{ time_ms: index, voter_count: 0 }] },
      trustees: [Object.assign({ decrypted: index > 0 }, status.trustees[0])],
    };
  };
  assert.deepEqual((await pollStatus()).status?.result, RESULT);
});

for (const [mismatchCount, expectedKey] of [
  [1, "error.interrupted"],
  [2, "error.interrupted"],
  [5, "error.manifest.id"],
  [7, "error.manifest.id"],
] as const) {
  test(`another manifest from ${mismatchCount} of 7 replicas is ${expectedKey}`, async (context) => {
    const { runUntilSettled } = startNetwork(context, (index) =>
      index < mismatchCount ? undefined : Infinity,
    );
    await assert.rejects(runUntilSettled(Board.connect(new Uint8Array(32), URLS)), (error) => {
      assert.equal(convertToProblem(error).key, expectedKey);
      return true;
    });
  });
}
