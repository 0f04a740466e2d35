/** Stands in for lying replicas, by altering real responses and signing with the cluster's keys. */
import { readFile } from "node:fs/promises";
import { ed25519 } from "@noble/curves/ed25519.js";
import type { Page } from "playwright-core";
import type { Status } from "../../src/client/status";
import { base64, concatBytes, encodeLabel, hex, utf8ToBytes } from "../../src/protocol/encoding";
import { deriveBytes } from "../../src/protocol/schnorr";
import { decodeStatement, type Statement } from "../../src/protocol/statement";
import type { StatusFile } from "../mock/board";
import type { Cluster } from "./cluster";

const SIGNER_BYTE_COUNT = 65;

export async function alterResponses<T>(
  page: Page,
  url: RegExp,
  alterBody: (body: T) => T | Promise<T>,
): Promise<void> {
  await page.route(url, async (route) => {
    const response = await route.fetch().catch(() => undefined);
    if (!response?.ok()) return route.abort();
    await route.fulfill({
      json: await alterBody(await response.json()),
      headers: { "access-control-allow-origin": "*" },
    });
  });
}

async function signAsReplica({ directory }: Cluster, replicaIndex: number, ...parts: Uint8Array[]) {
  const { seed } = JSON.parse(
    await readFile(`${directory}/replica-${replicaIndex}/key.json`, "utf8"),
  );
  const key = deriveBytes("seed", hex.decode(seed), "signing-key", []).subarray(0, 32);
  return ed25519.sign(concatBytes(...parts), key);
}

export function alterCredentialStatements(
  page: Page,
  cluster: Cluster,
  alterContent: (statement: Statement) => Uint8Array,
): Promise<void> {
  const { election } = cluster.board;
  async function alterStatement(text: string): Promise<string> {
    const statement = decodeStatement(election, base64.decode(text));
    const { bytes, contentBytes, replicaIndex } = statement;
    const unsigned = concatBytes(
      bytes.subarray(0, -contentBytes.length - SIGNER_BYTE_COUNT),
      alterContent(statement),
    );
    const index = Uint8Array.of(replicaIndex);
    const signature = await signAsReplica(
      cluster,
      replicaIndex,
      encodeLabel("statement"),
      election.id,
      index,
      unsigned.subarray(1),
    );
    return base64.encode(concatBytes(unsigned, index, signature));
  }
  return alterResponses<{ statement: string; peer_statements: string[] }>(
    page,
    /\/v1\/credentials\//,
    async (body) => ({
      statement: await alterStatement(body.statement),
      peer_statements: await Promise.all(body.peer_statements.map(alterStatement)),
    }),
  );
}

export function alterSignedStatus(
  page: Page,
  cluster: Cluster,
  alterStatus: (status: Status) => Status,
): Promise<void> {
  return alterResponses<StatusFile>(page, /\/v1\/signed-status/, async (file) => {
    const status = JSON.stringify(alterStatus(JSON.parse(file.status!)));
    const message = concatBytes(
      encodeLabel("status"),
      cluster.board.election.id,
      utf8ToBytes(status),
    );
    const signatures = file.signatures.map(async ({ replica_index }) => ({
      replica_index,
      signature: hex.encode(await signAsReplica(cluster, replica_index, message)),
    }));
    return { ...file, status, signatures: await Promise.all(signatures) };
  });
}
