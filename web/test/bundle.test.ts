import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync, mkdtempSync, readFileSync, rmSync, symlinkSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { test } from "node:test";

function buildCopy(parentDirectory: string): Buffer {
  const directory = mkdtempSync(join(parentDirectory, "mixvote-bundle-"));
  try {
    for (const name of [
      "src",
      "build.mjs",
      "bundle-script.mjs",
      "minify-chunks.mjs",
      "package.json",
      "tsconfig.json",
    ])
      cpSync(name, join(directory, name), { recursive: true });
    symlinkSync(resolve("node_modules"), join(directory, "node_modules"));
    execFileSync(process.execPath, ["build.mjs"], { cwd: directory });
    return readFileSync(join(directory, "dist/index.html"));
  } finally {
    rmSync(directory, { recursive: true });
  }
}

test("builds the same bytes in any directory", () => {
  assert.ok(buildCopy(tmpdir()).equals(buildCopy("target")));
});
