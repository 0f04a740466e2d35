import { execFile } from "node:child_process";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";

export async function createDirectory(context: TestContext): Promise<string> {
  const directory = await mkdtemp(join(tmpdir(), "mixvote-verifier-"));
  context.after(() => rm(directory, { recursive: true }));
  return directory;
}

export function runScript(script: string, ...commandArguments: string[]) {
  return new Promise<{ status: unknown; stdout: string; stderr: string }>((resolve) =>
    execFile(process.execPath, [script, ...commandArguments], (error, stdout, stderr) =>
      resolve({ status: error ? error.code : 0, stdout, stderr }),
    ),
  );
}

export function runCommand(...commandArguments: string[]) {
  return runScript("dist/verify.mjs", ...commandArguments);
}
