/**
 * Downloads in simulated time. Open no socket in this file: a mocked `clearTimeout` does not cancel
 * a real connection's keep-alive timer, which then throws inside `fetch`.
 */
import assert from "node:assert/strict";
import { test } from "node:test";
import { openSource } from "../src/verifier/board/source";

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
