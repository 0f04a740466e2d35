/** The second verifier against mirrors behind redirects, object stores and proxies. */
import assert from "node:assert/strict";
import dns from "node:dns";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { syncBuiltinESMExports } from "node:module";
import { createServer } from "node:net";
import { test, type TestContext } from "node:test";
import { gzipSync } from "node:zlib";
import vectors from "../../docs/specification/vectors-3.json";
import { findProxy } from "../src/verifier/board/proxy";
import { openSource } from "../src/verifier/board/source";
import { runCommand, startServer } from "./verifier/command";

const FILES: Record<string, string | undefined> = vectors.files;

function readVectorFile(path: string): Buffer {
  return Buffer.from(FILES[path] ?? "", "hex");
}

function setEnvironment(context: TestContext, variables: Record<string, string>): void {
  const original = process.env;
  context.after(() => (process.env = original));
  const otherVariables = Object.entries(original).filter(([name]) => !/_proxy$/i.test(name));
  process.env = { ...Object.fromEntries(otherVariables), ...variables };
}

function verifyMirror(url: string) {
  return runCommand(url, `--election-id=${vectors.election_id}`, "--threads=1");
}

test("refuses missing, forbidden and oversized responses, also after decompression", async (context) => {
  const url = await startServer(context, (request, response) =>
    response
      .writeHead(Number(request.url!.split("/")[1]), { "content-encoding": "gzip" })
      .end(gzipSync(Buffer.alloc(5 * 2 ** 20))),
  );
  const expectedChecks = { 200: "file.size", 403: "file.unavailable", 404: "file.missing" };
  for (const [status, check] of Object.entries(expectedChecks)) {
    await assert.rejects(openSource(`${url}/${status}`).readFile("checkpoint", 2 ** 20), { check });
  }
});

test("verifies a mirror that redirects to a compressing store behind a cache", async (context) => {
  const revalidatedPaths = new Set<string>();
  const paths: string[] = [];
  const userAgents = new Set<string | undefined>();
  const storeUrl = await startServer(context, ({ url, headers }, response) => {
    if (headers["cache-control"] === "no-cache") revalidatedPaths.add(url!);
    paths.push(url!);
    userAgents.add(headers["user-agent"]);
    response
      .writeHead(200, { "content-encoding": "gzip" })
      .end(gzipSync(readVectorFile(url!.slice(1))));
  });
  const url = await startServer(context, (request, response) =>
    response.writeHead(302, { location: storeUrl + request.url }).end(),
  );
  const { status, stderr } = await verifyMirror(url);
  assert.equal(status, 0, stderr);
  assert.deepEqual([...revalidatedPaths], ["/checkpoint"]);
  assert.deepEqual(
    paths.sort(),
    Object.keys(FILES)
      .map((path) => `/${path}`)
      .sort(),
  );
  const { version } = JSON.parse(await readFile("package.json", "utf8"));
  assert.deepEqual([...userAgents], [`mixvote-verify/${version}`]);
});

test("reads a mirror through http_proxy, and loopback without it", async (context) => {
  const origins = new Set<string>();
  const proxyUrl = await startServer(context, (request, response) => {
    const { origin, pathname } = new URL(request.url!, "http://direct");
    origins.add(origin);
    response.end(readVectorFile(pathname.slice(1)));
  });
  setEnvironment(context, { http_proxy: proxyUrl });
  for (const url of ["http://mirror.invalid:8080", proxyUrl]) {
    const { status, stderr } = await verifyMirror(url);
    assert.equal(status, 0, stderr);
  }
  assert.deepEqual([...origins], ["http://mirror.invalid:8080", "http://direct"]);
});

test("leaves an address that accepts connections but answers no request", async (context) => {
  const { port } = new URL(await startServer(context, (_, response) => response.end("file")));
  const forwarder = createServer((socket) => socket.once("data", () => socket.destroy()));
  await once(forwarder.listen(Number(port), "127.0.0.2"), "listening");
  const addresses = ["127.0.0.2", "127.0.0.1"].map((address) => ({ address, family: 4 }));
  const lookupMock = context.mock.method(
    dns,
    "lookup",
    (_name: string, _options: object, callback: (error: null, result: object) => void) =>
      callback(null, addresses),
  );
  syncBuiltinESMExports();
  context.after(() => {
    forwarder.close();
    lookupMock.mock.restore();
    syncBuiltinESMExports();
  });
  setEnvironment(context, {});

  const bytes = await openSource(`http://mirror.test:${port}`).readFile("chunk", 4);

  assert.equal(Buffer.from(bytes).toString(), "file");
});

test("reads the proxy variables as curl does", (context) => {
  setEnvironment(context, {
    HTTPS_PROXY: "proxy:3128",
    no_proxy: "Direct.test, .inner.test,port.test:443,192.0.2.0/24,fd00::1,",
  });
  const directHosts = ["a.direct.test.", "inner.test", "port.test", "192.0.2.7", "[fd00::1]"];
  for (const host of directHosts) assert.equal(findProxy(new URL(`https://${host}`)), "", host);
  for (const host of ["indirect.test", "port.test:444", "192.0.3.7", "[fd00::2]"]) {
    assert.equal(findProxy(new URL(`https://${host}`)), "http://proxy:3128", host);
  }
  assert.equal(findProxy(new URL("http://mirror.test")), "");
});

test("a download that fails during a proof blames no trustee", async (context) => {
  const rollId = JSON.parse(readVectorFile("manifest.json").toString()).roll.hash;
  const url = await startServer(context, (request, response) => {
    const path = request.url!.slice(1);
    const isBlocked = /^blob\/.*\/0$/.test(path) && !path.includes(rollId);
    response.end(isBlocked ? "<" : readVectorFile(path));
  });
  const { status, stdout } = await verifyMirror(url);
  assert.equal(status, 1);
  assert.match(stdout, /^FAILED read: blob\.chunk: .*\nThe check proofs is incomplete/m);
  assert.doesNotMatch(stdout, /Misconduct|FAILED proofs/);
});

test("a firewall's page or a truncated body is no manifest of another election", async (context) => {
  for (const body of ["\n<!doctype html>", '{"roll":{}']) {
    const { status, stdout } = await verifyMirror(
      await startServer(context, (_, response) => response.end(body)),
    );
    assert.equal(status, 1);
    assert.match(stdout, /^FAILED read: file\.unavailable: .*HTML page/m);
  }
});

test("a truncated file of the log is a failed read", async (context) => {
  for (const prefix of ["checkpoint", "tile/0/", "tile/entries/"]) {
    const url = await startServer(context, (request, response) => {
      const path = request.url!.slice(1);
      response.end(readVectorFile(path).subarray(0, path.startsWith(prefix) ? 20 : undefined));
    });
    assert.match((await verifyMirror(url)).stdout, /^FAILED read: /m, prefix);
  }
});

test("revalidates a cached error or truncated body", async (context) => {
  for (const cachedStatus of [200, 403, 404]) {
    const url = await startServer(context, ({ url, headers }, response) =>
      headers["cache-control"] === "no-cache"
        ? response.end(readVectorFile(url!.slice(1)))
        : response.writeHead(cachedStatus).end("{"),
    );
    const { status, stderr } = await verifyMirror(url);
    assert.equal(status, 0, stderr);
  }
});

test("refuses a URL with a secret, and does not repeat it", async () => {
  for (const url of ["http://user:secret@127.0.0.1:1/", "http://127.0.0.1:1/?token=secret"]) {
    const { status, stdout, stderr } = await verifyMirror(url);
    assert.equal(status, 2);
    assert.doesNotMatch(stdout + stderr, /secret/);
  }
});
