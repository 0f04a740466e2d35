/** What the first bytes of a log entry claim. The entry may be malformed or unsigned. */
import { ByteReader } from "../protocol/encoding";
import { ROLES } from "./election";

const TYPE_NAMES: Record<number, string> = {
  0x00: "tick",
  0x01: "rejoin_nonce",
  0x10: "ballot",
  0x11: "reissue",
  0x12: "reschedule",
  0x13: "close_confirmation",
  0x14: "embargo_extension",
  0x15: "revocation",
  0x16: "cancellation",
  0x20: "deal",
  0x21: "complaint",
  0x22: "confirmation",
  0x23: "commitment",
  0x24: "ready",
  0x25: "shuffle",
  0x26: "verdict",
  0x27: "decryption_share",
  0x28: "result",
  0x29: "plaintexts",
  0x2a: "aggregate_share",
  0x2b: "accusation",
  0x2c: "overdue",
  0x2d: "verifiable_share",
};
const HEADER_BYTE_COUNT = 6;

export function getEntryTypeName(entry: Uint8Array): string {
  return TYPE_NAMES[entry[0]!] ?? "unknown";
}

export function getEntryAuthor(entry: Uint8Array): string {
  const type = getEntryTypeName(entry);
  if (type === "unknown" || entry.length < HEADER_BYTE_COUNT) return "unknown";
  const body = new ByteReader(entry.subarray(2));
  switch (type) {
    case "tick":
    case "reschedule":
    case "close_confirmation":
    case "embargo_extension":
    case "cancellation":
      return "the replicas";
    case "rejoin_nonce":
      return `replica ${entry[1]}`;
    case "ballot":
      return `roll index ${body.readUint(4)}`;
    case "reissue":
    case "revocation":
      return "the registrars";
  }
  const role = ROLES[body.readUint(1)];
  return role ? `${role} ${body.readUint(2)}` : "unknown";
}
