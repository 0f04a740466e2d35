/** What a page believes of signed statuses from replicas and mirrors, in simulated time. */
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Board } from "../src/client/board";
import { ReplicaPool } from "../src/client/replicas";
import type { Status } from "../src/client/status";
import { StatusWatcher } from "../src/client/status-watcher";
import { parseClaims } from "../src/page/watch/claims";
import { MockBoard, type StatusFile } from "./mock/board";
import { type Behavior, refuseRequest, startNetwork, URLS } from "./mock/network";

const MIRROR_INDEX = 9;

/** `getMirrorFile` adds a mirror. */
function startWatcher(context: TestContext, getBehavior?: Behavior, getMirrorFile?: () => object) {
  const { mock, requests, runUntilSettled } = startNetwork(context, (index, url, isCast) =>
    index === MIRROR_INDEX ? Response.json(getMirrorFile!()) : getBehavior?.(index, url, isCast),
  );
  const board = new Board(mock.election, new ReplicaPool(URLS));
  board.mirrors = getMirrorFile && new ReplicaPool([`http://localhost/${MIRROR_INDEX}`]);
  const watcher = new StatusWatcher(board);
  async function pollStatus(role: "voter" | "watcher" = "watcher") {
    context.mock.timers.tick(8000);
    const view = await runUntilSettled(watcher.refreshView(role));
    const sourceIndexes = requests.splice(0).map(({ replicaIndex }) => replicaIndex);
    return { ...view, sourceIndexes, summary: `${view.condition} ${view.status?.phase}` };
  }
  return { mock, watcher, pollStatus };
}

test("a watcher asks one replica, also when the phase changes", async (context) => {
  const { mock, pollStatus } = startWatcher(context);
  for (let count = 0; count < 10; count++)
    assert.deepEqual((await pollStatus()).sourceIndexes, [0]);
  mock.stage = "closed";
  const { summary, sourceIndexes } = await pollStatus();
  assert.deepEqual([summary, sourceIndexes], ["live mixing", [0]]);
});

test("a crowded replica lengthens the poll interval to at most 20 s, and keeps its watcher", async (context) => {
  let retryAfter = "86400";
  const { mock, watcher, pollStatus } = startWatcher(context, (index, url) => {
    const response = mock.handleRequest(index, url);
    response.headers.set("retry-after", retryAfter);
    return response;
  });
  await pollStatus();
  assert.equal(watcher.choosePollDelayMs(), 20_000);
  retryAfter = "0";
  assert.deepEqual((await pollStatus()).sourceIndexes, [0]);
  assert.equal(watcher.choosePollDelayMs(), 8000);
});

test("a poll is not hedged, but leaves a silent replica for good", async (context) => {
  let latencyMs = 3900;
  const { pollStatus } = startWatcher(context, (index) => (index === 0 ? latencyMs : undefined));
  assert.deepEqual((await pollStatus()).sourceIndexes, [0]);
  latencyMs = Infinity;
  assert.deepEqual((await pollStatus()).sourceIndexes, [0, 1]);
  assert.deepEqual((await pollStatus()).sourceIndexes, [1]);
});

const announceClose = (status: Status): Status => ({ ...status, phase: "mixing" });
const FORGERIES: Record<string, (mock: MockBoard, index: number) => StatusFile> = {
  "f signatures": (mock, index) => mock.buildStatusFile(index, [0, 1], announceClose),
  "a repeated signer": (mock, index) => mock.buildStatusFile(index, [0, 1, 1], announceClose),
  "an unknown signer": (mock, index) => mock.buildStatusFile(index, [0, 1, 7], announceClose),
  "a signer as a string": (mock, index) => {
    const file = mock.buildStatusFile(index, [0, 1, 1], announceClose);
    Object.assign(file.signatures[2]!, { replica_index: "1" });
    return file;
  },
  "an altered text": (mock, index) => {
    const file = mock.buildStatusFile(index);
    return { ...file, status: file.status!.replace("voting", "mixing") };
  },
  "another election's status": (_, index) =>
    new MockBoard(7, { rehearsal: "other" }).buildStatusFile(index, [0, 1, 2], announceClose),
};
for (const [name, forgeFile] of Object.entries(FORGERIES)) {
  test(`f replicas and a mirror cannot announce the close with ${name}`, async (context) => {
    const { mock, pollStatus } = startWatcher(context, undefined, () => forgeFile(mock, 0));
    mock.alterStatusFile = (file, index) => (index < 2 ? forgeFile(mock, index) : file);
    const { summary, sourceIndexes } = await pollStatus();
    assert.deepEqual([summary, sourceIndexes], ["live voting", [MIRROR_INDEX, 0, 1, 2]]);
  });
}

test("f replicas cannot announce an outage, even with the reports of others", async (context) => {
  const { mock, pollStatus } = startWatcher(context);
  mock.stallTimeMs = 1000;
  const oldFiles = [5, 6].map((index) => mock.buildStatusFile(index));
  mock.stallTimeMs = undefined;
  mock.alterStatusFile = (file, index) => oldFiles[index] ?? file;
  assert.equal((await pollStatus()).summary, "live voting");
});

test("f replicas cannot announce an outage while the others are unreachable", async (context) => {
  const { mock, pollStatus } = startWatcher(context, (index) => (index < 2 ? undefined : Infinity));
  mock.stallTimeMs = 1000;
  assert.equal((await pollStatus()).condition, "unconfirmed");
});

test("one replica behind f + 1 URLs confirms no outage", async (context) => {
  const { mock, pollStatus } = startWatcher(context);
  mock.alterReport = (report, index) =>
    index === 0 ? { ...report, availability: "rejoining" } : report;
  mock.alterStatusFile = (file, index) => (index < 3 ? mock.buildStatusFile(0) : file);
  assert.equal((await pollStatus()).summary, "live voting");
});

test("f replicas conceal a change for at most 30 s", async (context) => {
  const { mock, pollStatus } = startWatcher(context);
  const frozenFile = mock.buildStatusFile(0);
  mock.alterStatusFile = (file, index) => (index < 2 ? frozenFile : file);
  mock.stage = "closed";
  for (let count = 0; count < 3; count++) await pollStatus();
  assert.equal((await pollStatus()).summary, "live mixing");
});

test("a smaller log size is ignored", async (context) => {
  const { mock, pollStatus } = startWatcher(context);
  const oldFile = mock.buildStatusFile(0);
  mock.castBallot(1);
  await pollStatus();
  mock.alterStatusFile = () => oldFile;
  assert.equal((await pollStatus()).status?.turnout.voter_count, 1);
});

test("a frozen mirror is stale after 30 s, and only a voter then asks a replica", async (context) => {
  const { mock, pollStatus } = startWatcher(context, undefined, () => frozenFile);
  mock.stage = "suspended";
  const frozenFile: StatusFile = mock.buildStatusFile(0);
  mock.stage = "open";
  for (const condition of ["live", "live", "live", "unconfirmed"]) {
    const view = await pollStatus();
    assert.deepEqual([view.condition, view.sourceIndexes], [condition, [MIRROR_INDEX]]);
  }
  assert.equal((await pollStatus("voter")).summary, "live voting");
});

test("a frozen mirror keeps a watcher from the result for 10 minutes after the close", async (context) => {
  const { mock, pollStatus } = startWatcher(context, undefined, () => frozenFile);
  const closeTimeMs = Date.now() + 1_500_000;
  mock.alterStatus = (status) => ({ ...status, close_time_ms: closeTimeMs });
  const frozenFile: StatusFile = mock.buildStatusFile(0);
  mock.stage = "counted";
  let view = await pollStatus();
  while (view.sourceIndexes.length === 1 && Date.now() < closeTimeMs + 620_000) {
    context.mock.timers.tick(12_000);
    view = await pollStatus();
  }
  assert.equal(view.summary, "live finished");
  assert.ok(Date.now() > closeTimeMs);
});

test("a watcher stays with a mirror that fails for less than 30 s", async (context) => {
  let isFailing = false;
  const { mock, pollStatus } = startWatcher(context, undefined, (): object =>
    isFailing ? {} : mock.buildStatusFile(0),
  );
  await pollStatus();
  isFailing = true;
  for (const expectedCount of [1, 1, 1, 2]) {
    const { condition, sourceIndexes } = await pollStatus();
    assert.deepEqual([condition, sourceIndexes.length], ["live", expectedCount]);
  }
});

test("a mirror that replays with a delay is never live", async (context) => {
  const { mock, pollStatus } = startWatcher(context, undefined, () => mock.buildStatusFile(0));
  mock.getTimeMs = () => Date.now() - 600_000;
  for (let count = 0; count < 3; count++)
    assert.equal((await pollStatus()).condition, "unconfirmed");
});

test("a mirror cannot attach an old report to a current status", async (context) => {
  const { mock, pollStatus } = startWatcher(context, undefined, (): object => ({
    ...mock.buildStatusFile(0),
    report: oldFile.report,
    report_signature: oldFile.report_signature,
  }));
  const oldFile: StatusFile = mock.buildStatusFile(0);
  assert.ok((await pollStatus()).report);
  context.mock.timers.tick(30_000);
  const { summary, report } = await pollStatus();
  assert.deepEqual([summary, report], ["live voting", undefined]);
});

test("f + 1 replicas correct a device's clock once", async (context) => {
  const { mock, pollStatus } = startWatcher(context);
  mock.getTimeMs = () => Date.now() - 600_000;
  for (const expectedIndexes of [[0, 1, 2], [2]]) {
    const { condition, sourceIndexes } = await pollStatus();
    assert.deepEqual([condition, sourceIndexes], ["live", expectedIndexes]);
  }
  const frozenTimeMs = (await pollStatus()).status!.board_time_ms;
  mock.getTimeMs = () => frozenTimeMs;
  for (let count = 0; count < 3; count++) await pollStatus();
  assert.equal((await pollStatus()).condition, "unconfirmed");
});

for (const hasOldStatus of [false, true]) {
  test(`f replicas cannot set the clock back through a replica with ${hasOldStatus ? "an old" : "no"} status`, async (context) => {
    const { mock, pollStatus } = startWatcher(context);
    const oldFiles = [0, 1].map((index) => mock.buildStatusFile(index));
    const { status, signatures } = oldFiles[0]!;
    context.mock.timers.tick(600_000);
    mock.stage = "closed";
    mock.alterStatusFile = (file, index) =>
      index === 2
        ? { ...file, status: hasOldStatus ? status : undefined, signatures }
        : (oldFiles[index] ?? file);
    assert.equal((await pollStatus("voter")).summary, "live mixing");
  });
}

test("a watcher that starts during an outage asks one replica, and recovers", async (context) => {
  const { mock, pollStatus } = startWatcher(context);
  mock.stallTimeMs = 1000;
  assert.equal((await pollStatus()).condition, "interrupted");
  assert.equal((await pollStatus()).sourceIndexes.length, 1);
  mock.stallTimeMs = undefined;
  assert.equal((await pollStatus()).condition, "live");
});

test("a watcher distinguishes error responses from a lost connection", async (context) => {
  let isSilent = false;
  const { pollStatus } = startWatcher(context, () => (isSilent ? Infinity : refuseRequest()));
  assert.equal((await pollStatus()).isConnected, true);
  isSilent = true;
  assert.equal((await pollStatus()).isConnected, false);
});

test("one source shows a result of any age", async (context) => {
  const { mock, pollStatus } = startWatcher(context, (index) =>
    index === 0 ? undefined : Infinity,
  );
  mock.stage = "counted";
  mock.stallTimeMs = 1000;
  assert.equal((await pollStatus()).summary, "live finished");
});

test("malformed claims are dropped, and their status stays", async (context) => {
  const { mock, pollStatus } = startWatcher(context);
  assert.ok(parseClaims((await pollStatus()).report));
  mock.alterReport = (report) => ({ ...report, history: [{ time_ms: 1e300, voter_count: 0 }] });
  const { summary, report } = await pollStatus();
  assert.deepEqual([summary, parseClaims(report)], ["live voting", undefined]);
});
