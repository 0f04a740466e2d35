/** Seven replicas of a mock board behind `fetch`, in simulated time. */
import type { TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { waitFor } from "../../src/client/http";
import { MockBoard } from "./board";

export const URLS = Array.from({ length: 7 }, (_, index) => `http://localhost/${index}`);
export const CAST_LATENCY_MS = 200;
const ROUND_TRIP_MS = 40;

/** Returns a request's latency, which may be Infinity, or an immediate response. */
export type Behavior = (
  replicaIndex: number,
  url: URL,
  isCast: boolean,
) => number | Response | undefined;

export function refuseRequest(error = "overloaded", retryAfter = "1"): Response {
  return Response.json({ error }, { status: 503, headers: { "retry-after": retryAfter } });
}

/** The page's random order is that of the replica indexes, and each jitter is at its minimum. */
export function startNetwork(context: TestContext, getBehavior: Behavior = () => undefined) {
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
        getBehavior(replicaIndex, url, isCast) ?? (isCast ? CAST_LATENCY_MS : ROUND_TRIP_MS);
      requests.push({ replicaIndex, isCast, timeMs: Date.now() });
      if (behavior instanceof Response) return behavior;
      await (behavior === Infinity ? new Promise(() => undefined) : waitFor(behavior));
      return mock.handleRequest(replicaIndex, url, body);
    },
  );

  async function runUntilSettled<T>(promise: Promise<T>): Promise<T> {
    const settlement = Promise.allSettled([promise]);
    while (!(await Promise.race([settlement, setImmediate(false)]))) context.mock.timers.tick(10);
    return promise;
  }
  return { mock, requests, runUntilSettled };
}
