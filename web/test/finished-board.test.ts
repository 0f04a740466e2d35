/** Receipt checks after the outcome, when the running replicas' logs end before the client's. */
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Board } from "../src/client/board";
import { checkReceipt } from "../src/client/receipt-check";
import { ReplicaPool } from "../src/client/replicas";
import { computeTrackingCode, parseReceipt, type Receipt } from "../src/protocol/receipt";
import { MockBoard } from "./mock/board";

const REPLICA_URLS = ["0", "1", "2", "3"];

/** Returns two finished copies of one log. The longer one has a tick more, and gave the receipts. */
function createCopies() {
  const longLog = new MockBoard();
  longLog.castBallot(1);
  longLog.castBallot(1);
  longLog.stage = "counted";
  const shortLog = longLog.copyLog();
  const [replaced, counted] = [1, 2].map((logIndex) =>
    parseReceipt(longLog.election, longLog.appendTick(logIndex)),
  ) as [Receipt, Receipt];
  return { shortLog, longLog, replaced, counted };
}

/** Connects to the replicas that have an element in `logs`; the others are down. */
function connectClient(context: TestContext, logs: MockBoard[]): Board {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  context.mock.method(globalThis, "fetch", async (url: string) => {
    const replicaIndex = Number.parseInt(url);
    const log = logs[replicaIndex];
    if (!log) throw new TypeError("the replica is down");
    return log.handleRequest(replicaIndex, new URL(url.slice(1), "http://replica"));
  });
  return new Board(logs[0]!.election, new ReplicaPool(REPLICA_URLS));
}

async function runTimers<T>(context: TestContext, answer: Promise<T>): Promise<T> {
  const settlement = Promise.allSettled([answer]);
  while (!(await Promise.race([settlement, setImmediate(false)]))) context.mock.timers.tick(100);
  return answer;
}

test("shorter finished logs check receipts of a later checkpoint", async (context) => {
  const { shortLog, replaced, counted } = createCopies();
  const board = connectClient(context, [shortLog, shortLog]);
  assert.equal((await runTimers(context, checkReceipt(board, counted))).status, "counted");
  assert.equal((await runTimers(context, checkReceipt(board, replaced))).status, "replaced");
});

test("a session that has seen a longer log goes on with shorter finished ones", async (context) => {
  const { shortLog, longLog, counted } = createCopies();
  const logs = [longLog, longLog];
  const board = connectClient(context, logs);
  await runTimers(context, board.fetchCredential(1));
  logs.fill(shortLog);
  const receipt = await runTimers(context, board.findReceipt(computeTrackingCode(counted)));
  assert.equal((await runTimers(context, checkReceipt(board, receipt!))).status, "counted");
});

test("a finished log that ends before the ballot contradicts its receipt", async (context) => {
  const shortLog = new MockBoard();
  const longLog = shortLog.copyLog();
  const receipt = parseReceipt(longLog.election, longLog.castBallot(1));
  shortLog.stage = "counted";
  const board = connectClient(context, [shortLog, shortLog]);
  assert.equal((await runTimers(context, checkReceipt(board, receipt))).status, "contradicted");
});

test("one replica's claim of an outcome does not hide a rollback", async (context) => {
  const { shortLog, counted } = createCopies();
  const openLog = shortLog.copyLog();
  openLog.stage = "open";
  shortLog.selectPeers = () => [];
  const board = connectClient(context, [shortLog, openLog, openLog]);
  assert.equal((await runTimers(context, checkReceipt(board, counted))).status, "contradicted");
});

test("the query of a shorter finished log is repeated after a lost connection", async (context) => {
  const { shortLog, counted } = createCopies();
  const board = connectClient(context, [shortLog, shortLog, shortLog, shortLog]);
  const navigator = { onLine: true };
  Object.defineProperty(globalThis, "navigator", { value: navigator, configurable: true });
  const sendRequest = globalThis.fetch;
  let hasDisconnected = false;
  globalThis.fetch = (url) => {
    if (!hasDisconnected && String(url).includes("/credentials/0?")) {
      hasDisconnected = true;
      navigator.onLine = false;
      setTimeout(() => (navigator.onLine = true), 500);
    }
    return navigator.onLine ? sendRequest(url) : Promise.reject(new TypeError("offline"));
  };
  assert.equal((await runTimers(context, checkReceipt(board, counted))).status, "counted");
  assert.ok(hasDisconnected);
});
