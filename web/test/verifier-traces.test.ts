/** Replays the random traces that RandomTraceTest writes, with the servers' decision on each entry. */
import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { computeHash, hex } from "../src/protocol/encoding";
import { hashLeaf } from "../src/protocol/merkle";
import { verifyManifest } from "../src/verifier/election";
import { findFailure } from "../src/verifier/failure";
import { ElectionState } from "../src/verifier/state/election-state";

const TRACE_DIRECTORY = "../client/target/traces";

interface Trace {
  manifest: string;
  roll: string;
  steps: { entry: string; code?: string }[];
}

for (const name of readdirSync(TRACE_DIRECTORY)) {
  test(`the second verifier decides each entry of trace ${name} like the servers`, () => {
    const trace: Trace = JSON.parse(readFileSync(`${TRACE_DIRECTORY}/${name}`, "utf8"));
    const manifest = hex.decode(trace.manifest);
    const state = new ElectionState(
      verifyManifest(manifest, computeHash(manifest)),
      hex.decode(trace.roll),
    );
    let logIndex = 0;
    trace.steps.forEach((step, stepIndex) => {
      const entry = hex.decode(step.entry);
      const failure = findFailure(() =>
        state.applyEntry(entry, { logIndex, entryHash: hex.encode(hashLeaf(entry)) }),
      );
      const description = `step ${stepIndex}, type 0x${step.entry.slice(0, 2)}: expected ${step.code}, got ${failure?.check}: ${failure?.detail}`;
      assert.equal(!failure, !step.code, description);
      if (!failure) logIndex++;
      // An entry that breaks several rules may get the code of any, but no step is both ahead and over.
      if (step.code === "premature")
        assert.doesNotMatch(failure!.check, /duplicate|obsolete|limit_reached/, description);
    });
  });
}
