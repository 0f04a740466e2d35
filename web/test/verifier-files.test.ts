/** The second verifier on damaged copies of an archive, and as a command. */
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { appendFile, cp, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { concatBytes, encodeUint } from "../src/protocol/encoding";
import { hashLeaf } from "../src/protocol/merkle";
import { openSource } from "../src/verifier/board/source";
import { formatTilePath } from "../src/verifier/board/tiled-log";
import { createDirectory, runCommand, runScript, startServer } from "./verifier/command";
import {
  listSampleNames,
  loadSample,
  readSampleLog,
  type Sample,
  verifySample,
} from "./verifier/samples";

const ALTERATIONS: Record<string, (bytes: Uint8Array) => Uint8Array | undefined> = {
  "with a flipped bit": (bytes) => bytes.with(bytes.length >> 1, bytes[bytes.length >> 1]! ^ 1),
  "without its last byte": (bytes) => bytes.subarray(0, -1),
  "with an appended byte": (bytes) => Buffer.concat([bytes, Buffer.of(10)]),
  "that is missing": () => undefined,
};

async function copySample(context: TestContext, name: string): Promise<Sample> {
  const sample = loadSample(name);
  const directory = await createDirectory(context);
  await cp(sample.directory, directory, { recursive: true });
  return { ...sample, directory };
}

for (const [alterationIndex, [description, alterBytes]] of Object.entries(ALTERATIONS).entries()) {
  test(`the second verifier names a file ${description}`, async (context) => {
    const sample = await copySample(context, "good-several-tiles");
    // Each run costs a replay, so each alteration takes a different fifteenth of the blobs' files.
    const paths = (await openSource(sample.directory).listFiles!())
      .sort()
      .filter((path, index) => !path.startsWith("blob/") || index % 15 === alterationIndex);
    for (const path of paths) {
      const file = join(sample.directory, path);
      const original = new Uint8Array(await readFile(file));
      const altered = alterBytes(original);
      await (altered ? writeFile(file, altered) : rm(file));
      const { verified, failure } = await verifySample(sample);
      assert.equal(verified, false, path);
      assert.ok(failure!.includes(path.replace(".json", "")), `${path}: ${failure}`);
      await writeFile(file, original);
    }
    assert.equal((await verifySample(sample)).verified, true);
  });
}

test("the second verifier refuses a file that is not part of the board", async (context) => {
  const sample = await copySample(context, "good-too-few-ballots");
  for (const path of ["tile/result.txt", "tile/0/000.p/01", "tile/0/000.p/255"]) {
    await writeFile(join(sample.directory, path), "");
    assert.match((await verifySample(sample)).failure!, new RegExp(`^file.unexpected: ${path} `));
    await rm(join(sample.directory, path));
  }
});

test("the second verifier checks the partial tiles of earlier checkpoints", async (context) => {
  const sample = await copySample(context, "good-too-few-ballots");
  const { entries } = await readSampleLog(sample);
  const prefix = entries.slice(0, 3);
  const contents = {
    "tile/0/000.p/3": prefix.map(hashLeaf),
    "tile/entries/000.p/3": prefix.flatMap((entry) => [encodeUint(entry.length, 2), entry]),
  };
  for (const [path, parts] of Object.entries(contents)) {
    const original = concatBytes(...parts);
    for (const altered of Object.values(ALTERATIONS).map((alterBytes) => alterBytes(original))) {
      await writeFile(join(sample.directory, path), altered ?? "");
      assert.match(
        (await verifySample(sample)).failure!,
        new RegExp(`^(log.tile|file.size): .*${path} `),
      );
    }
    await writeFile(join(sample.directory, path), original);
  }
  assert.equal((await verifySample(sample)).verified, true);
});

test("the second verifier accepts a cosigned checkpoint from a mirror, not in an archive", async (context) => {
  const sample = await copySample(context, "good-too-few-ballots");
  await appendFile(join(sample.directory, "checkpoint"), "— witness.example AAAAAAA=\n");
  const url = await startServer(context, async (request, response) =>
    response.end(await readFile(sample.directory + request.url)),
  );
  assert.equal((await verifySample({ ...sample, directory: url })).verified, true);
  assert.match((await verifySample(sample)).failure!, /^checkpoint\.encoding: .* canonical note/);
});

for (const [description, growth] of Object.entries({ full: 256, wider: 1 })) {
  test(`the second verifier reads a ${description} tile after a mirror's update`, async (context) => {
    const sample = loadSample("good-several-tiles");
    const { note, entries } = await readSampleLog(sample);
    const tileIndex = entries.length >> 8;
    const tail = [...entries.slice(tileIndex << 8), ...entries.slice(0, growth)].slice(0, 256);
    const updatedFiles = new Map([
      [formatTilePath(0, tileIndex, tail.length), concatBytes(...tail.map(hashLeaf))],
      [
        formatTilePath("entries", tileIndex, tail.length),
        concatBytes(...tail.flatMap((entry) => [encodeUint(entry.length, 2), entry])),
      ],
      [
        "checkpoint",
        Buffer.from(note.replace(`\n${entries.length}\n`, `\n${entries.length + growth}\n`)),
      ],
    ]);
    let isUpdated = false;
    const url = await startServer(context, async (request, response) => {
      const path = request.url!.slice(1);
      const file = isUpdated ? updatedFiles.get(path) : undefined;
      isUpdated ||= path === "checkpoint";
      if (file) response.end(file);
      else if (/^tile\/(0|entries)\/.*\.p\//.test(path)) response.writeHead(404).end();
      else {
        const content = await readFile(join(sample.directory, path)).catch(() => undefined);
        response.writeHead(content ? 200 : 404).end(content);
      }
    });
    assert.equal((await verifySample({ ...sample, directory: url })).failure, undefined);
  });
}

test("formats tile paths in groups of three digits", () => {
  assert.equal(formatTilePath(0, 1_234_067, 256), "tile/0/x001/x234/067");
  assert.equal(formatTilePath("entries", 7, 12), "tile/entries/007.p/12");
});

test("the command verifies a mirror that is briefly unavailable", async (context) => {
  const sample = loadSample("good-false-shard-refuted-plaintexts");
  let requestCount = 0;
  const url = await startServer(context, async (request, response) => {
    if (++requestCount === 2) response.writeHead(503).end();
    else response.end(await readFile(request.url!.replace("/mirror", sample.directory)));
  });
  const { status, stdout, stderr } = await runCommand(
    `${url}/mirror`,
    `--election-id=${sample.verdict.election_id}`,
    "--threads=2",
    "--json",
  );
  assert.equal(status, 0, stderr);
  assert.match(stderr, /commitments and shuffles: \d+ of \d+/);
  const expected = await verifySample(sample);
  expected.checks = expected.checks.filter(({ name }) => name !== "files");
  const { format_version, program, time, sources, election_id, ...report } = JSON.parse(stdout);
  assert.equal(JSON.stringify(report), JSON.stringify(expected));
  assert.deepEqual(
    [format_version, `${program}\n`, sources, election_id],
    [1, (await runCommand("--version")).stdout, [`${url}/mirror`], sample.verdict.election_id],
  );
  assert.match(time, /^\d{4}-.*Z$/);
});

test("the command exits 1 for an unfinished board or another id, and 2 for wrong usage", async () => {
  const { directory, verdict } = loadSample("bad-unfinished");
  const cases = [
    [verdict.election_id.toUpperCase(), 1, /error: audit\.unfinished/],
    ["00".repeat(32), 1, /error: manifest\.election_id/],
    ["2a67", 2, /--election-id is "2a67", expected 64 hexadecimal digits/],
  ] as const;
  for (const [electionId, expectedStatus, expectedError] of cases) {
    const { status, stdout, stderr } = await runCommand(directory, "--election-id", electionId);
    assert.equal(status, expectedStatus);
    assert.match(stderr, expectedError);
    assert.doesNotMatch(stdout, /^VERIFIED/m);
  }
});

test(
  "the command exits 1 if it cannot write its report",
  { skip: process.platform !== "linux" },
  () => {
    const { directory, verdict } = loadSample("good-never-opened");
    const { status, stderr } = spawnSync(
      "sh",
      [
        "-c",
        'exec "$@" >/dev/full',
        "sh",
        process.execPath,
        "dist/verify.mjs",
        directory,
        `--election-id=${verdict.election_id}`,
      ],
      { encoding: "utf8" },
    );
    assert.match(stderr, /error: cannot write the report: ENOSPC/);
    assert.equal(status, 1);
  },
);

test("the command refuses a repeated option", async () => {
  const { directory, verdict } = loadSample("good-never-opened");
  const { status, stderr } = await runCommand(
    directory,
    `--election-id=${"00".repeat(32)}`,
    `--election-id=${verdict.election_id}`,
  );
  assert.equal(status, 2);
  assert.match(stderr, /--election-id is given more than once/);
});

for (const check of ["ballot.proof", "aggregate.proof"]) {
  test(`a failed batch fails the run although a planted bug skips ${check}`, async (context) => {
    const { directory, verdict } = listSampleNames()
      .map(loadSample)
      .find((sample) => JSON.stringify(sample.verdict).includes(check))!;
    const script = join(await createDirectory(context), "verify.mjs");
    const source = await readFile("dist/verify.mjs", "utf8");
    await writeFile(
      script,
      source.replace(/function requireEquations\((\w+).*/, `$& if ($1 === "${check}") return;`),
    );
    const { stdout } = await runScript(
      script,
      directory,
      `--election-id=${verdict.election_id}`,
      "--threads=1",
      "--json",
    );
    assert.equal(JSON.parse(stdout).checks.at(-1).broken_rule, "batch.disagreement");
  });
}
