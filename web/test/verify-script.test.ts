/** The checkout's launcher of the second verifier. */
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { createServer } from "node:https";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";

const runProgram = promisify(execFile);
const PASSPHRASE = "test-only";

/** Writes a self-signed `certificate.pem` for 127.0.0.1, and `key.p12`, into `directory`. */
async function createCertificate(directory: string): Promise<void> {
  const javaHome = process.env["JAVA_HOME"];
  for (const command of [
    "-genkeypair -keyalg EC -dname CN=mirror -ext san=ip:127.0.0.1",
    "-exportcert -rfc -file certificate.pem",
  ]) {
    await runProgram(
      javaHome ? join(javaHome, "bin/keytool") : "keytool",
      [...command.split(" "), "-keystore", "key.p12", "-storepass", PASSPHRASE],
      { cwd: directory },
    );
  }
}

test("./verify reads from a mirror only if SSL_CERT_FILE names its issuer", async (context) => {
  const directory = await mkdtemp(join(tmpdir(), "mixvote-issuer-"));
  context.after(() => rm(directory, { recursive: true }));
  await createCertificate(directory);
  const server = createServer(
    { pfx: await readFile(join(directory, "key.p12")), passphrase: PASSPHRASE },
    (_request, response) => response.end('{"title":"another election"}'),
  ).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  let requestCount = 0;
  server.on("request", () => requestCount++);
  await once(server, "listening");
  const url = `https://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const runVerifier = (issuerFile?: string) =>
    runProgram("../verify", [url, "--election-id", "00".repeat(32), "--threads=2"], {
      env: { ...process.env, SSL_CERT_FILE: issuerFile },
    });

  // A refused certificate is retried for 9 s, so the second connection ends this run.
  const untrustedRun = runVerifier();
  server.once("connection", () => server.once("connection", () => untrustedRun.child.kill()));
  await assert.rejects(untrustedRun, { killed: true });
  assert.equal(requestCount, 0);

  await assert.rejects(runVerifier(join(directory, "certificate.pem")), {
    stderr: /error: manifest\.election_id/,
  });
});
