import assert from "node:assert/strict";
import { test } from "node:test";
import version2 from "../../docs/specification/vectors-2.json";
import version3 from "../../docs/specification/vectors-3.json";
import version4 from "../../docs/specification/vectors-4.json";
import version1 from "../../docs/specification/vectors.json";
import { computeHash, concatBytes, hex } from "../src/protocol/encoding";
import { encodePoint, encodeScalar, GENERATOR } from "../src/protocol/group";
import { readAllRecords } from "../src/verifier/board/records";
import { hasCommitments } from "../src/verifier/election";
import { IDENTITY } from "../src/verifier/math/points";
import { hashTree } from "../src/verifier/proofs/byte-tree";
import { evaluateCommitments } from "../src/verifier/proofs/key-generation";
import { computeRho, deriveExponents, queryOracle } from "../src/verifier/proofs/oracle";
import { CURRENT_THREAD_RUNNER } from "../src/verifier/threads/tasks";
import { deriveParameters } from "../src/verifier/transcript/terelius-wikstrom";
import { verifyFiles } from "./verifier/samples";
import { replayVectors } from "./verifier/vectors";

for (const [index, vectors] of [version1, version2, version3, version4].entries()) {
  const version = index + 1;
  const values: Record<string, string> = vectors.values;
  const { files, election, state } = replayVectors(vectors);

  function assertValue(name: string, ...parts: Uint8Array[]): void {
    assert.equal(hex.encode(concatBytes(...parts)), values[name], name);
  }

  test(`verifies the archive of the test vectors, version ${version}`, async () => {
    const report = await verifyFiles(files, election.id);
    assert.equal(election.manifest.format_version, version);
    assert.equal(report.failure, undefined);
    assert.deepEqual(
      Object.values(report.tally).map(({ choices, blank }) => [Object.values(choices), blank]),
      vectors.tally.questions.map(Object.values),
    );
  });

  if (hasCommitments(election))
    test(`reproduces the vectors of the hash inputs, version ${version}`, async () => {
      for (const [name, tree] of Object.entries({
        "the scalar 1": 1n,
        G: GENERATOR,
        O: IDENTITY,
      })) {
        const expectedHash = computeHash(hex.decode(values[`tree of ${name}`]!));
        assert.equal(hex.encode(hashTree(tree)), hex.encode(expectedHash), name);
      }
      const rho = computeRho(election.id);
      assertValue("rho", rho);
      assertValue('RO("generators")', await queryOracle(rho, "generators"));
      for (const segmentLength of [1, 100]) {
        const { generators } = await deriveParameters(
          { ...CURRENT_THREAD_RUNNER, segmentLength },
          election.id,
          election.manifest.roll.size,
        );
        assertValue("h", await readAllRecords(generators));
      }
      assertValue("the first 3 of exponents(rho)", ...deriveExponents(rho, 3).map(encodeScalar));
      assertValue("mixer 0: author", election.committees.mixer.members[0]!.authorHash);
    });

  test(`reproduces the vectors of the state, version ${version}`, () => {
    for (const [role, ceremony] of Object.entries(state.ceremonies)) {
      const commitments = ceremony.sumCommitments();
      assertValue(
        `${role} committee: dealer set hash`,
        hex.decode(ceremony.computeDealerSetHash()),
      );
      assertValue(`${role} committee: public key`, encodePoint(commitments[0]!));
      assertValue(`${role} 0: verification key`, encodePoint(evaluateCommitments(commitments, 0)));
    }
    assertValue("election key", state.electionKey!);
    assertValue("input list hash", hex.decode(state.inputList!.hash));
    assertValue("sealed list hash", hex.decode(state.decryption!.listHash));
  });
}
