import type { ByteReader } from "./encoding";

/** Reads the tally of a Result entry. */
export function readTotals(reader: ByteReader) {
  return {
    ballotCount: reader.readUint(4),
    invalidCount: reader.readUint(4),
    questions: reader.readList(() => ({
      choiceTotals: reader.readList(() => reader.readUint(4)),
      blankTotal: reader.readUint(4),
    })),
  };
}
