/**
 * Downloads in simulated time. Open no socket in this file: a mocked `clearTimeout` does not cancel
 * a real connection's keep-alive timer, which then throws inside `fetch`.
 */
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { type BoardSource, openSource } from "../src/verifier/board/source";

test("the second verifier continues a slow download, and aborts a stalled one", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const { readable, writable } = new TransformStream<Uint8Array, Uint8Array>();
  const fetchMock = context.mock.method(globalThis, "fetch", async () => new Response(readable));
  const file = openSource("http://127.0.0.1").readFile("chunk", 2 ** 20);
  const signal = fetchMock.mock.calls[0]!.arguments[1]!.signal!;
  const writer = writable.getWriter();
  for (let part = 0; part < 4; part++) {
    await writer.write(new Uint8Array(2 ** 17));
    await new Promise(setImmediate);
    context.mock.timers.tick(50_000);
  }
  assert.equal(signal.aborted, false);
  context.mock.timers.tick(10_000);
  assert.equal(signal.aborted, true);
  await writer.close();
  await file;
});

/** Runs `download` against `respond`, and returns the simulated second of each request. */
async function recordRequestTimes(
  context: TestContext,
  respond: (requestIndex: number, timeSeconds: number) => Response,
  download: (source: BoardSource) => Promise<unknown>,
): Promise<number[]> {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const requestTimes: number[] = [];
  let timeSeconds = 0;
  context.mock.method(globalThis, "fetch", async () =>
    respond(requestTimes.push(timeSeconds) - 1, timeSeconds),
  );
  let isSettled = false;
  const result = download(openSource("http://127.0.0.1"));
  result.catch(() => {}).finally(() => (isSettled = true));
  for (await new Promise(setImmediate); !isSettled; await new Promise(setImmediate)) {
    timeSeconds++;
    context.mock.timers.tick(1000);
  }
  await result;
  return requestTimes;
}

for (const [description, status, headers, expectedTimes] of [
  ["Retry-After in seconds", 429, { "retry-after": "60" }, [0, 60, 120, 180]],
  [
    "Retry-After as a date on the server's clock",
    503,
    { "retry-after": "Thu, 01 Jan 2015 00:00:07 GMT", date: "Thu, 01 Jan 2015 00:00:00 GMT" },
    [0, 7, 14, 21],
  ],
  ["at most five minutes of Retry-After", 429, { "retry-after": "86400" }, [0, 300, 600, 900]],
  ["doubling delays after 429 without Retry-After", 429, {}, [0, 1, 3, 7]],
  ["one second after an invalid Retry-After", 408, { "retry-after": "soon" }, [0, 1, 2, 3]],
] as const) {
  test(`the second verifier waits for ${description}`, async (context) => {
    const requestTimes = await recordRequestTimes(
      context,
      (index) => new Response("", index < 3 ? { status, headers } : {}),
      (source) => source.readFile("chunk", 1),
    );
    assert.deepEqual(requestTimes, expectedTimes);
  });
}

test("the second verifier gives up on a source that refuses every request", async (context) => {
  const requestTimes = await recordRequestTimes(
    context,
    () => new Response("", { status: 429, headers: { "retry-after": "2" } }),
    (source) => assert.rejects(source.readFile("chunk", 1), { check: "file.unavailable" }),
  );
  assert.equal(requestTimes.length, 10);
});

test("concurrent downloads share a rate limit without exhausting their attempts", async (context) => {
  let admissionTime = -1;
  const requestTimes = await recordRequestTimes(
    context,
    (_, timeSeconds) => {
      const status = timeSeconds > admissionTime ? 200 : 429;
      admissionTime = timeSeconds;
      return new Response("", { status, headers: { "retry-after": "1" } });
    },
    (source) => Promise.all(Array.from({ length: 30 }, () => source.readFile("chunk", 1))),
  );
  assert.equal(requestTimes.at(-1), 29);
});
