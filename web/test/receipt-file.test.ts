import assert from "node:assert/strict";
import { test } from "node:test";
import { readReceiptFile } from "../src/page/check/receipt-file";
import { decodeReceiptFile } from "../src/protocol/receipt-file";
import { MockBoard } from "./mock/board";

const board = new MockBoard();
const receipt = Array.from({ length: 12 }, () => board.castBallot(1)).at(-1)!;

function encodeQuotedPrintable(text: string): string {
  return text
    .replaceAll("=", "=3D")
    .replaceAll("—", "=E2=80=94")
    .replace(/(?:=..|[^=\n]){50}/g, "$&=\n")
    .replaceAll("\n", "\r\n");
}

test("a receipt survives editors and mail programs", () => {
  const files = [
    Buffer.from(`\ufeff${receipt}`, "utf16le"),
    Buffer.from(`\ufeff${receipt}`, "utf16le").swap16(),
    Buffer.from(receipt.replaceAll("—", "\x97"), "latin1"),
    Buffer.from(receipt.replace(/.{72}/g, "$&\n").replaceAll("\n", " \r\n> ")),
    Buffer.from(encodeQuotedPrintable(receipt)),
    Buffer.from(`https://example.org/?a=3D\n${receipt}`),
    Buffer.from(receipt.repeat(2)),
    Buffer.from(`${receipt}<pre>${receipt.replaceAll("=", "=3D").replace(/.{50}/g, "$&=\n")}`),
    Buffer.from(`${receipt}--part\n<div>${receipt.replaceAll("\n", "<br>")}`),
    Buffer.from(`Grüße,\n\n${receipt}\n-- \nSent from my phone`),
  ];
  for (const file of files) assert.equal(readReceiptFile(board.election, file).text, receipt);
});

test("a page header between the signatures is ignored", () => {
  const text = receipt.replaceAll("—", "\fc2sp.org/tlog-proof@v1  Page 2\n—");
  assert.equal(decodeReceiptFile(Buffer.from(text)), receipt);
});

test("the signatures of an HTML copy are ignored", () => {
  const htmlCopy = receipt.replace(/(replica\/\d+ .{9}).../g, "$1AAA").replaceAll("\n", "<br>");
  assert.equal(decodeReceiptFile(Buffer.from(receipt + htmlCopy)), receipt);
});

test("an HTML-only mail is not reported as altered", () => {
  const file = Buffer.from(receipt.replaceAll("\n", "<br>\n"));
  assert.throws(() => readReceiptFile(board.election, file), { key: "check.invalidFile" });
});

test("a picture, a damaged receipt and another election's get different messages", () => {
  const textsByKey = {
    "check.invalidFile": "\x89PNG",
    "check.damagedFile": receipt.replace("index 12", "index 11"),
    "check.severalReceipts": receipt + board.castBallot(4),
    "check.otherElection": new MockBoard(7).castBallot(1),
  };
  for (const [key, text] of Object.entries(textsByKey))
    assert.throws(() => readReceiptFile(board.election, Buffer.from(text)), { key });
});

test("a file with the receipts of two ballots is refused", () => {
  assert.throws(
    () => decodeReceiptFile(Buffer.from(receipt + board.castBallot(2))),
    /more than one receipt/,
  );
});

test("a second receipt in another encoding is refused", () => {
  const other = encodeQuotedPrintable(board.castBallot(3));
  for (const text of [receipt + other, other + receipt])
    assert.throws(() => decodeReceiptFile(Buffer.from(text)), /more than one receipt/);
});

test("a truncated copy of a receipt is ignored", () => {
  for (let length = 0; length < receipt.length; length++) {
    const preview = `${receipt.slice(0, length)}...\n`;
    for (const text of [
      preview + receipt,
      receipt + preview,
      preview + encodeQuotedPrintable(receipt),
    ])
      assert.equal(decodeReceiptFile(Buffer.from(text)), receipt, `length ${length}`);
  }
});

test("receipts of one ballot under two checkpoints are not mixed", () => {
  const text = receipt + board.appendTick(12);
  assert.equal(readReceiptFile(board.election, Buffer.from(text)).text, receipt);
});
