/** Which replicas a voter's page asks, and when, in simulated time. */
import assert from "node:assert/strict";
import { type Mock, test, type TestContext } from "node:test";
import { Board } from "../src/client/board";
import { ReplicaPool } from "../src/client/replicas";
import { StatusWatcher } from "../src/client/status-watcher";
import { convertToProblem } from "../src/page/problem";
import { createVoterTasks } from "../src/page/voter/tasks";
import { base64, utf8ToBytes } from "../src/protocol/encoding";
import { parseReceipt } from "../src/protocol/receipt";
import type { MockBoard } from "./mock/board";
import { type Behavior, CAST_LATENCY_MS, refuseRequest, startNetwork, URLS } from "./mock/network";

function startVoter(context: TestContext, getBehavior?: Behavior) {
  const network = startNetwork(context, getBehavior);
  const { mock, requests, runUntilSettled } = network;

  /** Does what a voter's page does, and returns the cast's latency. */
  async function castVote(): Promise<number> {
    const board = await Board.connect(mock.election.id, URLS, utf8ToBytes(mock.manifestText));
    const tasks = createVoterTasks(board);
    await new StatusWatcher(board).refreshView("voter");
    const { keys } = await tasks.identifyVoter({ voterNumber: "1", codes: mock.getCodes(1) });
    const startTimeMs = Date.now();
    const ballot = tasks.signBallot(keys!, tasks.encryptAnswers(keys!, [1, 1]));
    assert.ok("receipt" in (await board.castBallot(ballot)));
    return Date.now() - startTimeMs;
  }

  return {
    ...network,
    board: new Board(mock.election, new ReplicaPool(URLS)),
    castVote: () => runUntilSettled(castVote()),
    listReplicas: () => requests.map(({ replicaIndex }) => replicaIndex),
    listCastTimesMs() {
      const casts = requests.filter(({ isCast }) => isCast);
      return casts.map(({ timeMs }) => timeMs - casts[0]!.timeMs);
    },
  };
}

test("a voter sends three requests, all to one replica", async (context) => {
  const { castVote, listReplicas } = startVoter(context);
  await castVote();
  assert.deepEqual(listReplicas(), [0, 0, 0]);
});

test("a voter who has a ballot gets its time and receipt from one replica", async (context) => {
  const { mock, board, runUntilSettled, listReplicas } = startVoter(context);
  mock.castBallot(1);
  const form = { voterNumber: "1", codes: mock.getCodes(1) };
  const { current } = await runUntilSettled(createVoterTasks(board).identifyVoter(form));
  assert.ok(current?.check.timeMs);
  assert.deepEqual(listReplicas(), [0, 0]);
});

test("a replica that hosts the page is asked first", async (context) => {
  Object.assign(globalThis, { location: { origin: URLS[4] } });
  context.after(() => Object.assign(globalThis, { location: undefined }));
  const { castVote, listReplicas } = startVoter(context);
  await castVote();
  assert.deepEqual(listReplicas(), [4, 4, 4]);
});

test("replicas that collect nothing cost a lookup f + 1 requests", async (context) => {
  const { mock, board, runUntilSettled, listReplicas } = startVoter(context);
  mock.selectPeers = () => [];
  await runUntilSettled(board.fetchCredential(1));
  assert.deepEqual(listReplicas(), [0, 1, 2]);
});

test("two silent replicas do not delay the cast", async (context) => {
  const { castVote } = startVoter(context, (index) => (index < 2 ? Infinity : undefined));
  assert.equal(await castVote(), CAST_LATENCY_MS);
});

test("two replicas that answer only lookups delay the cast by less than 1 s", async (context) => {
  const { castVote, listReplicas } = startVoter(context, (index, _, isCast) =>
    isCast && index < 2 ? Infinity : undefined,
  );
  assert.ok((await castVote()) < 1000);
  assert.equal(new Set(listReplicas()).size, 3);
});

for (const latencyMs of [500, 1500, 3900]) {
  test(`two replicas that take ${latencyMs} ms do not delay the cast`, async (context) => {
    const { castVote } = startVoter(context, (index) => (index < 2 ? latencyMs : undefined));
    assert.equal(await castVote(), CAST_LATENCY_MS);
  });
}

test("a board that is slow everywhere gets no further request", async (context) => {
  const { castVote, listReplicas } = startVoter(context, () => 1500);
  await castVote();
  assert.equal(listReplicas().length, 3);
});

test("a voter stays with a slow replica that has admitted it after a refusal", async (context) => {
  const { castVote, listReplicas } = startVoter(context, (index) =>
    index === 0 ? refuseRequest() : 1500,
  );
  await castVote();
  assert.deepEqual(listReplicas(), [0, 1, 1, 1]);
});

test("a voter whose status was refused stays with the replica that admits it later", async (context) => {
  const { board, listReplicas, runUntilSettled } = startVoter(context, (_, url) =>
    url.pathname.endsWith("status") ? Infinity : 1500,
  );
  await runUntilSettled(new StatusWatcher(board).refreshView("voter"));
  await runUntilSettled(board.fetchCredential(1));
  await runUntilSettled(board.fetchCredential(1));
  assert.equal(listReplicas().at(-1), listReplicas().at(-2));
});

test("a voter who has left a slow replica returns to it after one silence", async (context) => {
  const { castVote, listReplicas } = startVoter(context, (index, _, isCast) =>
    index > 0 ? Infinity : isCast ? undefined : 600,
  );
  await castVote();
  assert.deepEqual(listReplicas(), [0, 1, 0, 0]);
});

test("a board whose casts are slow gets f + 1 of them", async (context) => {
  const { castVote, listCastTimesMs } = startVoter(context, (_, __, isCast) =>
    isCast ? 3900 : undefined,
  );
  await castVote();
  assert.equal(listCastTimesMs().length, 3);
});

const CONGESTED_LOOKUPS: Record<string, Behavior> = {
  "a slow lookup": () => 1200,
  "a refusal for overload": (index) => (index === 0 ? refuseRequest() : undefined),
};
for (const [name, getLookupBehavior] of Object.entries(CONGESTED_LOOKUPS)) {
  test(`after ${name} a cast is not hedged, but leaves a silent replica`, async (context) => {
    const castLatenciesMs = [Infinity, 3900];
    const { castVote, listCastTimesMs } = startVoter(context, (index, url, isCast) =>
      isCast ? castLatenciesMs.shift() : getLookupBehavior(index, url, isCast),
    );
    await castVote();
    assert.deepEqual(listCastTimesMs(), [0, 4000]);
  });
}

test("a cast backs off during an outage, and ends soon after it", async (context) => {
  const outageMs = 19_000;
  let endTimeMs = Infinity;
  const { castVote, listCastTimesMs } = startVoter(context, (_, __, isCast) => {
    if (isCast) endTimeMs = Math.min(endTimeMs, Date.now() + outageMs);
    return isCast && Date.now() < endTimeMs ? refuseRequest("no_recent_tick") : undefined;
  });
  assert.ok((await castVote()) < outageMs + 5000);
  assert.deepEqual(
    listCastTimesMs().map((timeMs) => Math.floor(timeMs / 500) / 2),
    [0, 0, 0, 0.5, 2, 4, 8, 12, 16, 20],
  );
});

test("a page that every replica refuses backs off across its queries", async (context) => {
  let isRefusing = true;
  const { board, requests, runUntilSettled } = startVoter(context, () => {
    if (isRefusing) throw new TypeError("connection reset");
    return undefined;
  });
  const fetchMock = globalThis.fetch as Mock<typeof fetch>;
  for (let count = 0; count < 3; count++)
    await assert.rejects(runUntilSettled(board.fetchCredential(1)));
  // With the shortest jitter, the later queries each send requests at 0, 8, 16 and 24 s.
  assert.ok(fetchMock.mock.callCount() <= 8 + 2 * 4, `${fetchMock.mock.callCount()} requests`);
  isRefusing = false;
  await runUntilSettled(board.fetchCredential(1));
  assert.equal(requests.length, 1);
});

test("the retry budget spans queries, and limits only their rate", async (context) => {
  let requestCount = 0;
  const { board, runUntilSettled } = startVoter(context, () =>
    ++requestCount % 3 ? refuseRequest("slow", "") : undefined,
  );
  const startTimeMs = Date.now();
  for (let count = 0; count < 10; count++) await runUntilSettled(board.fetchCredential(1));
  assert.equal(requestCount, 30);
  assert.ok(Date.now() - startTimeMs >= (20 - 3) * 2000);
});

test("Retry-After is capped, and binds only requests to its sender", async (context) => {
  let isRefusing = true;
  const { board, requests, runUntilSettled } = startVoter(context, (index) => {
    if (index > 0) return refuseRequest("slow", "");
    if (!isRefusing) return undefined;
    isRefusing = false;
    return refuseRequest("overloaded", "86400");
  });
  await runUntilSettled(board.fetchCredential(1));
  const [first, second] = requests;
  assert.ok(second!.timeMs - first!.timeMs < 100);
  const delayMs = requests.at(-1)!.timeMs - first!.timeMs;
  assert.ok(delayMs >= 10_000 && delayMs < 20_000, `${delayMs} ms`);
  assert.equal(requests.filter(({ replicaIndex }) => replicaIndex === 0).length, 2);
});

test("the only replica is not asked before its Retry-After ends", async (context) => {
  const responses = [refuseRequest("overloaded", "7")];
  const { requests, runUntilSettled } = startNetwork(context, () => responses.shift());
  const query = {
    path: "/manifest.json",
    handleResponse: ({ status }: { status: number }) => status === 200 || undefined,
  };
  await runUntilSettled(new ReplicaPool(URLS.slice(0, 1)).runQuery(query));
  assert.equal(Math.round((requests[1]!.timeMs - requests[0]!.timeMs) / 1000), 7);
});

test("a lookup outlasts its timeout while more than f replicas are overloaded", async (context) => {
  const endTimeMs = 1_120_000;
  const { board, runUntilSettled } = startVoter(context, () =>
    Date.now() < endTimeMs ? refuseRequest() : undefined,
  );
  assert.equal((await runUntilSettled(board.fetchCredential(1))).stage, "open");
});

test("f replicas that claim an overload do not prolong a lookup", async (context) => {
  const { board, runUntilSettled } = startVoter(context, (index) =>
    index < 2 ? refuseRequest() : Infinity,
  );
  await assert.rejects(runUntilSettled(board.fetchCredential(1)), /no verified answer/);
});

interface CollectedBody {
  statement: string;
  peer_statements: string[];
}

/** Each returns the third statement for two replicas that deny a ballot. */
const FORGERIES: Record<string, (body: CollectedBody, replayed: CollectedBody) => string> = {
  "a repeated signer": ({ statement }) => statement,
  "a replayed statement": (_, replayed) => replayed.peer_statements[1]!,
  "a renamed signer": ({ statement }) => {
    const bytes = base64.decode(statement);
    return base64.encode(bytes.with(bytes.length - 65, 2));
  },
};
for (const [name, forgeStatement] of Object.entries(FORGERIES)) {
  test(`f collectors cannot hide a ballot with ${name}`, async (context) => {
    const { mock, board, runUntilSettled } = startVoter(context);
    const oldLog = mock.copyLog();
    const oldUrl = new URL(
      `${URLS[0]}/v1/credentials/1?log_size=0&nonce=${"0".repeat(64)}&collect=true`,
    );
    const replayed = await oldLog.handleRequest(0, oldUrl).json();
    oldLog.selectPeers = (index) => [1 - index];
    mock.castBallot(1);
    const fetchHonestly = globalThis.fetch;
    globalThis.fetch = async (text, options) => {
      const index = URLS.findIndex((url) => String(text).startsWith(url));
      if (index >= 2) return fetchHonestly(text, options);
      const body: CollectedBody = await oldLog.handleRequest(index, new URL(String(text))).json();
      body.peer_statements.push(forgeStatement(body, replayed));
      return Response.json(body);
    };
    assert.ok((await runUntilSettled(board.fetchCredential(1))).currentBallot);
  });
}

test("a fork is reported only from the statements of f + 1 replicas that were asked", async (context) => {
  let fork: MockBoard;
  const { mock, board, runUntilSettled, listReplicas } = startVoter(context, (index, url) =>
    fork.handleRequest(index, url),
  );
  fork = mock.copyLog();
  fork.castBallot(2);
  const { checkpoint } = parseReceipt(mock.election, mock.castBallot(1));
  assert.ok((await runUntilSettled(board.lookUpCredential(1, checkpoint))).hasForked);
  assert.deepEqual(listReplicas(), [0, 1, 2]);
});

test("a host's false manifest is replaced by the replicas' one", async (context) => {
  const { mock, runUntilSettled } = startNetwork(context);
  const manifest = utf8ToBytes(mock.manifestText.replace("true", "false"));
  const board = await runUntilSettled(Board.connect(mock.election.id, URLS, manifest));
  assert.deepEqual(board.election.manifest, mock.election.manifest);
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
