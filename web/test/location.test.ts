import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { resolveConnection } from "../src/page/location";

const ELECTION_ID = "ab".repeat(32);
const HOST_REPLICA = "https://r0.example.org";
const FRAGMENT_REPLICA = "https://r1.example.org";
const CONNECTION = {
  electionId: ELECTION_ID,
  statusUrls: undefined,
  manifest: undefined,
  clockOffsetMs: undefined,
};

Object.assign(globalThis, {
  location: new URL(
    `https://vote.example.org/#election=${ELECTION_ID}&replica=${FRAGMENT_REPLICA}`,
  ),
});

function resolveWithHostFile(context: TestContext, body: object, status = 200) {
  context.mock.method(globalThis, "fetch", async () => Response.json(body, { status }));
  return resolveConnection();
}

test("the replicas of election.json override those of the fragment", async (context) => {
  assert.deepEqual(
    await resolveWithHostFile(context, { format_version: 1, replicas: [HOST_REPLICA] }),
    { ...CONNECTION, replicaUrls: [HOST_REPLICA], clockOffsetMs: 0 },
  );
});

test("election.json names mirrors, and the host's date corrects the clock", async (context) => {
  context.mock.timers.enable({ apis: ["Date"], now: 65_000 });
  const host = { format_version: 1, status_urls: ["https://mirror.example.org/"] };
  context.mock.method(globalThis, "fetch", async () =>
    Response.json(host, { headers: { date: new Date(5000).toUTCString() } }),
  );
  const { statusUrls, clockOffsetMs } = (await resolveConnection())!;
  assert.deepEqual(statusUrls, ["https://mirror.example.org"]);
  assert.equal(clockOffsetMs, -60_000);
});

test("an election.json of another version is refused", async (context) => {
  await assert.rejects(
    resolveWithHostFile(context, { format_version: 2, replicas: [HOST_REPLICA] }),
    /format_version 2, expected 1/,
  );
});

test("a host's JSON error page counts as no election.json", async (context) => {
  assert.deepEqual(await resolveWithHostFile(context, { error: "not_found" }, 404), {
    ...CONNECTION,
    replicaUrls: [FRAGMENT_REPLICA],
  });
});
