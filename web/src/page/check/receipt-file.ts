/** Reads a receipt that has passed through an editor or a mail program. */
import { decodeBallot } from "../../protocol/ballot";
import { hex } from "../../protocol/encoding";
import type { Election } from "../../protocol/manifest";
import { parseReceipt, type Receipt } from "../../protocol/receipt";
import { parseInput, Problem } from "../problem";

/** A ballot's receipt without white space. Every field but the two numbers has a fixed length. */
const RECEIPT =
  /c2sp\.org\/tlog-proof@v1extra(.{356})index(\d{1,15}?)((?:[^=]{43}=){0,64}?)mixvote\/v1\/([0-9a-f]{64})(\d{1,15}?)([^=]{43}=)/;
const SIGNATURE = /(mixvote\/replica\/\d{1,2}?)([^=]{91}=)/g;

export function readReceiptFile(election: Election, bytes: Uint8Array): Receipt {
  // Only the printable ASCII characters carry data, and they are equal in UTF-8, UTF-16 and ANSI.
  const symbols = new TextDecoder("latin1").decode(bytes).replace(/[^\w+/=.@-]/g, "");
  const [, entry, logIndex, proof = "", electionId, size, root] = RECEIPT.exec(symbols) ?? [];
  if (!entry)
    throw new Problem(
      symbols.includes("tlog-proof") ? "check.damagedFile" : "check.invalidFile",
      "file",
    );
  if (electionId !== hex.encode(election.id)) throw new Problem("check.otherElection", "file");
  const lines = [
    `c2sp.org/tlog-proof@v1\nextra ${entry}\nindex ${logIndex}`,
    proof.replaceAll("=", "=\n"),
    `mixvote/v1/${electionId}\n${size}\n${root}\n`,
    ...[...symbols.matchAll(SIGNATURE)].map(([, name, signature]) => `— ${name} ${signature}`),
  ];
  return parseInput(
    () => {
      const receipt = parseReceipt(election, `${lines.join("\n")}\n`);
      decodeBallot(receipt.entry);
      return receipt;
    },
    new Problem("check.damagedFile", "file"),
  );
}
