import { hex } from "../../src/protocol/encoding";
import { hashLeaf } from "../../src/protocol/merkle";
import { verifyManifest } from "../../src/verifier/election";
import { decodeRecords } from "../../src/verifier/math/points";
import { ElectionState } from "../../src/verifier/state/election-state";

/** Returns the archive of a file of test vectors, and the state after its log. */
export function replayVectors(vectors: { election_id: string; files: Record<string, string> }) {
  const files = new Map(
    Object.entries(vectors.files).map(([path, text]) => [path, hex.decode(text)]),
  );
  const election = verifyManifest(files.get("manifest.json")!, hex.decode(vectors.election_id));
  const state = new ElectionState(election, files.get(`blob/${election.manifest.roll.hash}/0`)!);
  const [, bundle] = [...files].find(([path]) => path.startsWith("tile/entries/"))!;
  decodeRecords(bundle, (reader) => reader.readBytes(reader.readUint(2))).forEach(
    (entry, logIndex) =>
      state.applyEntry(entry, { logIndex, entryHash: hex.encode(hashLeaf(entry)) }),
  );
  return { files, election, state };
}
