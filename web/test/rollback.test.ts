import { ed25519 } from "@noble/curves/ed25519.js";
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { type Agreement, Board } from "../src/client/board";
import { QueryError, ReplicaPool } from "../src/client/replicas";
import type { Checkpoint } from "../src/protocol/checkpoint";
import {
  base64,
  concatBytes,
  encodeLabel,
  encodeUint,
  hex,
  utf8ToBytes,
} from "../src/protocol/encoding";
import type { Election } from "../src/protocol/manifest";
import { computeRollbackNonce } from "../src/protocol/rollback";

const secretKeys = Array.from({ length: 4 }, (_, index) => new Uint8Array(32).fill(index));
const election = {
  id: new Uint8Array(32),
  replicaKeys: secretKeys.map((key): Uint8Array => ed25519.getPublicKey(key)),
  quorumSize: 3,
  weakQuorumSize: 2,
} as Election;

/** Replica 3 never signs, so it may lag. */
function certifyLog(size: number): Checkpoint {
  const root = new Uint8Array(32).fill(size);
  const note = utf8ToBytes(
    `mixvote/v1/${hex.encode(election.id)}\n${size}\n${base64.encode(root)}\n`,
  );
  const signatures = secretKeys
    .slice(0, 3)
    .map((key, replicaIndex) => ({ replicaIndex, signature: ed25519.sign(note, key) }));
  return { size, root, signatures };
}

function signLogSize(
  replicaIndex: number,
  nonce: Uint8Array,
  { size, root, signatures }: Checkpoint,
): string {
  const signer = encodeUint(replicaIndex, 1);
  const fields = concatBytes(
    nonce,
    encodeUint(0, 8),
    encodeUint(size, 8),
    election.id,
    encodeUint(size, 8),
    root,
    encodeUint(signatures.length, 4),
    ...signatures.flatMap((signed) => [encodeUint(signed.replicaIndex, 1), signed.signature]),
    encodeUint(0, 4),
    encodeUint(3, 1),
  );
  const message = concatBytes(encodeLabel("statement"), election.id, signer, fields);
  return base64.encode(
    concatBytes(encodeUint(1, 1), fields, signer, ed25519.sign(message, secretKeys[replicaIndex]!)),
  );
}

/** Looks up a credential from log size 9, while `shortReplicas` have 5 entries and the others are down. */
async function queryShorterLog(
  context: TestContext,
  shortReplicas: number[],
  replayedNonce?: Uint8Array,
): Promise<Agreement> {
  const shortLog = certifyLog(5);
  context.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  context.mock.method(globalThis, "fetch", async (url: string) => {
    const replicaIndex = Number.parseInt(url);
    const parameters = new URLSearchParams(url.split("?")[1]);
    if (!shortReplicas.includes(replicaIndex)) throw new TypeError("the replica is down");
    if (parameters.get("log_size") !== "0")
      return Response.json({ error: "behind" }, { status: 503 });
    const nonce = replayedNonce ?? hex.decode(parameters.get("nonce")!);
    return Response.json(
      { statement: signLogSize(replicaIndex, nonce, shortLog) },
      { status: 404 },
    );
  });
  const answer = new Board(election, new ReplicaPool(["0", "1", "2", "3"])).lookUpCredential(
    0,
    certifyLog(9),
  );
  const settlement = Promise.allSettled([answer]);
  while (!(await Promise.race([settlement, setImmediate(false)]))) context.mock.timers.tick(100);
  return answer;
}

test("retractions of f + 1 signers show a fork that is shorter than the client's log", async (context) => {
  const { hasForked, statements } = await queryShorterLog(context, [1, 2, 3]);
  assert.ok(hasForked);
  assert.deepEqual(new Set(statements.map(({ replicaIndex }) => replicaIndex)), new Set([1, 2]));
});

test("a lagging replica and f retractions are no fork", async (context) => {
  await assert.rejects(queryShorterLog(context, [2, 3]), QueryError);
});

test("statements from before the checkpoint are no retractions", async (context) => {
  await assert.rejects(
    queryShorterLog(context, [1, 2, 3], computeRollbackNonce(certifyLog(5))),
    QueryError,
  );
});
