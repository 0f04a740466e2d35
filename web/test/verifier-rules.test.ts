/** The specification's list of rule names, against the sources and the reports of both verifiers. */
import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { listSampleNames, loadSample } from "./verifier/samples";

/** Quoted in the verifiers, but a file name, or a check that reaches no report under that name. */
const INTERNAL_NAMES = [
  "manifest.json",
  "manifest.id",
  "manifest.encoding",
  "manifest.version",
  "ballot.batch",
  "batch.encoding",
  "batch.equations",
  "cascade.unsealed",
  "transcript.unfinished",
];

function readSection(page: string, heading: string): string {
  return readFileSync(`../docs/specification/${page}`, "utf8").split(`\n## ${heading}\n`)[1]!;
}

function findNames(text: string): string[] {
  return [...new Set(text.match(/(?<=["`])[a-z]+\.[a-z_]+(?=["`]|: )/g))];
}

function findSourceNames(...directories: string[]): string[] {
  return directories.flatMap((directory) =>
    readdirSync(directory, { recursive: true, encoding: "utf8" })
      .filter((path) => /\.(java|ts)$/.test(path))
      .flatMap((path) => findNames(readFileSync(`${directory}/${path}`, "utf8"))),
  );
}

const RULES = readSection("report.md", "Rules");

test("the specification lists every rule that the verifiers name", () => {
  const known = [...findNames(RULES), ...INTERNAL_NAMES];
  const names = findSourceNames(
    "src/verifier",
    "../audit/src/main",
    "../election/src/main/java/org/mixvote/election/verification",
  );
  assert.deepEqual(
    names.filter((name) => !known.includes(name) && !name.startsWith("entry.")),
    [],
  );
});

test("both verifiers have every rule that the specification lists", () => {
  const javaNames = findSourceNames(
    ...["administration", "audit", "election", "crypto", "tlog"].map(
      (module) => `../${module}/src/main`,
    ),
  );
  const typescriptNames = findSourceNames("src/verifier", "src/protocol");
  for (const row of RULES.split("\n")) {
    for (const name of findNames(row)) {
      assert.equal(javaNames.includes(name), !row.includes("Only `verify`"), `${name} in audit`);
      assert.equal(
        typescriptNames.includes(name),
        !row.includes("Only `audit`"),
        `${name} in verify`,
      );
    }
  }
});

test("every invalid sample breaks a listed rule", () => {
  const codes = readSection("election.md", "Rejection codes").match(/(?<=`)[a-z_]+(?=`)/g)!;
  const rules = [...findNames(RULES.split("\n\n")[0]!), ...codes.map((code) => `entry.${code}`)];
  for (const name of listSampleNames().filter((sampleName) => sampleName.startsWith("bad-"))) {
    const { broken_rule, log_index, entry_type, author } = loadSample(name).verdict.checks.at(-1)!;
    assert.ok(rules.includes(broken_rule!), `${name}: ${broken_rule}`);
    assert.equal(
      [log_index, entry_type, author].every((value) => value !== undefined),
      /^(entry|verdict|result)\./.test(broken_rule!),
      name,
    );
  }
});
