/** ClientVectorsTest.java checks the Java client against the same client-vectors.json. */
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Board } from "../src/client/board";
import { checkReceipt } from "../src/client/receipt-check";
import { encryptAnswers, signBallot } from "../src/protocol/ballot";
import { computeFingerprint, formatOpening, parseOpening } from "../src/protocol/challenge";
import { parseCheckpoint } from "../src/protocol/checkpoint";
import { deriveCredential } from "../src/protocol/credential";
import { base64, hex, utf8ToBytes } from "../src/protocol/encoding";
import { GENERATOR, tryDecodePoint } from "../src/protocol/group";
import { decodeElection } from "../src/protocol/manifest";
import { hashLeaf } from "../src/protocol/merkle";
import { computeTrackingCode, parseReceipt, parseTrackingCode } from "../src/protocol/receipt";
import { decodeReceiptFile } from "../src/protocol/receipt-file";
import { computeRollbackNonce } from "../src/protocol/rollback";
import { contradictsReceipt, decodeStatement } from "../src/protocol/statement";
import vectors from "./client-vectors.json";

const election = decodeElection(utf8ToBytes(vectors.manifest), hex.decode(vectors.election_id));
const context = { election, electionKey: tryDecodePoint(hex.decode(vectors.election_key))! };

for (const [index, vector] of vectors.ballots.entries()) {
  const entry = hex.decode(vector.entry);

  test(`builds ballot ${index}`, () => {
    const credential = deriveCredential(
      hex.decode(election.manifest.nonce),
      vector.roll_index,
      vector.codes,
    );
    const draft = encryptAnswers(context, vector.answers, BigInt(`0x${vector.randomness}`));
    const previous = vectors.ballots[index - 1];
    assert.deepEqual(
      signBallot(context, draft, credential, previous && hashLeaf(hex.decode(previous.entry)))
        .entry,
      entry,
    );
    assert.equal(formatOpening(election, { ...draft, answers: vector.answers }), vector.opening);
  });

  test(`opens ballot ${index} only with its randomness and the election key`, () => {
    const { answers, randomness } = parseOpening(election, vector.opening.toLowerCase());
    const repeatEncryption = (key: typeof GENERATOR, scalar: bigint) =>
      computeFingerprint(
        election,
        encryptAnswers({ election, electionKey: key }, answers, scalar).ciphertext,
      );
    assert.deepEqual(answers, vector.answers);
    assert.equal(repeatEncryption(context.electionKey, randomness), vector.fingerprint);
    assert.notEqual(repeatEncryption(context.electionKey, 1n), vector.fingerprint);
    assert.notEqual(repeatEncryption(GENERATOR, randomness), vector.fingerprint);
    assert.throws(() => parseOpening({ ...election, id: new Uint8Array(32) }, vector.opening), {
      check: "challenge.election",
    });
  });

  test(`verifies the receipt and the statement of ballot ${index}`, () => {
    const receipt = parseReceipt(election, vector.receipt);
    assert.deepEqual(receipt.entry, entry);
    assert.equal(hex.encode(computeRollbackNonce(receipt.checkpoint)), vector.rollback_nonce);
    assert.equal(computeTrackingCode(receipt), vector.tracking_code);
    assert.equal(parseTrackingCode(vector.tracking_code.toLowerCase()).logIndex, receipt.logIndex);
    const bytes = base64.decode(vector.statement);
    const { content } = decodeStatement(election, bytes);
    assert.ok(content.type === "credentials");
    assert.deepEqual(content.records[0]?.currentBallot, {
      hash: hashLeaf(entry),
      logIndex: receipt.logIndex,
    });
    assert.throws(() => decodeStatement(election, bytes.with(1, bytes[1]! ^ 1)), {
      check: "statement.signature",
    });
  });
}

for (const { name, receipt, error } of vectors.invalid_receipts) {
  test(`refuses a receipt with ${name}`, () =>
    assert.throws(() => parseReceipt(election, receipt), new RegExp(error)));
}

const RECEIPT = vectors.ballots[0]!.receipt;
const SIGNATURE_LINES = RECEIPT.match(/^— .*$/gm)!;
const formatLine = (keyName: string, bytes: Uint8Array) => `— ${keyName} ${base64.encode(bytes)}`;
const parseWithLines = (...lines: string[]) =>
  parseReceipt(election, `${RECEIPT.slice(0, RECEIPT.indexOf("—"))}${lines.join("\n")}\n`);

test("drops unknown keys' signatures from a receipt, and sorts the others", () => {
  const receipt = parseWithLines(
    formatLine("mixvote/replica/1", new Uint8Array(68)),
    ...SIGNATURE_LINES.toReversed(),
    ...["témoin.example", "mixvote/replica/01", "mixvote/replica/4"].map((keyName) =>
      SIGNATURE_LINES[0].replace("mixvote/replica/1", keyName),
    ),
  );
  assert.deepEqual(receipt, parseReceipt(election, RECEIPT));
  assert.equal(receipt.text, RECEIPT);
});

test("accepts 16 post-quantum cosignatures, but no note above the size limit", () => {
  const parseWithCosignatures = (length: number) =>
    parseWithLines(
      ...SIGNATURE_LINES,
      ...Array.from({ length }, (_, index) => formatLine(`witness/${index}`, new Uint8Array(5004))),
    );
  assert.equal(parseWithCosignatures(16).text, RECEIPT);
  assert.throws(() => parseWithCosignatures(20), /exceeds 131072 bytes/);
});

test("counts no unknown key, and refuses an invalid signature of a known key beside a quorum", () => {
  const expectedError = { check: "checkpoint.signatures" };
  const renamed = SIGNATURE_LINES.with(0, SIGNATURE_LINES[0].replace("replica/1", "replica/0"));
  assert.throws(() => parseWithLines(...renamed), expectedError);
  const [ofOtherCheckpoint] = vectors.ballots[1]!.receipt.match(/^— mixvote\/replica\/0 .*$/m)!;
  for (const line of [ofOtherCheckpoint, ofOtherCheckpoint.slice(0, -4)]) {
    assert.throws(() => parseWithLines(...SIGNATURE_LINES, line), expectedError);
  }
});

test("refuses a malformed signature line of an unknown key", () => {
  assert.equal(parseWithLines(...SIGNATURE_LINES, "— witness AAAAAAA=").text, RECEIPT);
  const expectedErrors = {
    "- witness AAAAAAA=": /key name/,
    "—  AAAAAAA=": /key name/,
    "— wit+ness AAAAAAA=": /key name/,
    "— wit\u00a0ness AAAAAAA=": /key name/,
    "— wit\u001bness AAAAAAA=": /key name/,
    "— witness": /key name/,
    "— witness AAAAAA==": /4 bytes/,
    "— witness AAAAAAA": /padding|base64/i,
    "— witness AAAAAAB=": /padding|base64/i,
    "— witness AAAAAAA=\n— witness AAAAAAE=": /distinct/,
  };
  for (const [line, expectedError] of Object.entries(expectedErrors)) {
    assert.throws(() => parseWithLines(...SIGNATURE_LINES, line), expectedError);
  }
});

test("reads a receipt file with a byte-order mark and CRLF, but not invalid UTF-8", () => {
  for (const text of [RECEIPT, `\ufeff${RECEIPT.replaceAll("\n", "\r\n")}`]) {
    assert.equal(decodeReceiptFile(utf8ToBytes(text)), RECEIPT);
  }
  assert.throws(() => decodeReceiptFile(utf8ToBytes(RECEIPT).with(0, 0xff)), /utf-8/);
});

test("a later ballot contradicts a receipt only if revoting is off", () => {
  const receipt = parseReceipt(election, vectors.ballots[0]!.receipt);
  const statement = decodeStatement(election, base64.decode(vectors.ballots[1]!.statement));
  const manifest = { ...election.manifest, revoting_allowed: false };
  assert.equal(contradictsReceipt(election, statement, receipt), false);
  assert.equal(contradictsReceipt({ ...election, manifest }, statement, receipt), true);
});

test("evidence of a fork in a replaced ballot's lookup holds the contradicted checkpoint", async () => {
  const statement = decodeStatement(election, base64.decode(vectors.ballots[1]!.statement));
  const agreement = { statements: [statement], content: statement.content };
  const board = {
    election,
    lookUpCredential: async () => ({ ...agreement, hasForked: false }),
    lookUpBallot: async () => ({ ...agreement, hasForked: true }),
  } as unknown as Board;
  const check = await checkReceipt(board, parseReceipt(election, vectors.ballots[0]!.receipt));
  const evidence = JSON.parse(check.evidence!);
  assert.equal(evidence.receipt, undefined);
  assert.deepEqual(parseCheckpoint(election, evidence.checkpoint), statement.checkpoint);
});
