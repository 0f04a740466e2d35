import { computeHash, decodeUtf8, equalBytes, hex, requireCheck } from "./encoding";

const LATEST_FORMAT_VERSION = 4;

/** Plain text by language tag. */
export type LocalizedText = Record<string, string>;

export interface Question {
  id: string;
  text: LocalizedText;
  explanation?: LocalizedText;
  choices: { id: string; text: LocalizedText }[];
}

export interface Identity {
  name: string;
  signing_key: string;
}

/** The keys of manifest.json that a voter's client reads. */
export interface Manifest {
  format_version: number;
  nonce: string;
  rehearsal: boolean;
  title: LocalizedText;
  questions: Question[];
  /** `translations` has the page's and the letters' texts, by language tag and key. */
  presentation?: { helpline?: LocalizedText; translations: Record<string, Record<string, string>> };
  closing_time: string;
  revoting_allowed: boolean;
  minimum_ballot_count: number;
  replicas: Identity[];
  mixers: Identity[];
  registrars: Identity[];
  roll: { size: number };
}

export interface Election {
  id: Uint8Array;
  manifest: Manifest;
  replicaKeys: Uint8Array[];
  /** 2f + 1 */
  quorumSize: number;
  /** f + 1 */
  weakQuorumSize: number;
}

export function requirePinnedId(manifestBytes: Uint8Array, pinnedId: Uint8Array): void {
  const id = computeHash(manifestBytes);
  requireCheck(
    equalBytes(id, pinnedId),
    "manifest.id",
    `the manifest's hash is ${hex.encode(id)}, expected ${hex.encode(pinnedId)}`,
  );
}

/** The pinned hash authenticates the manifest, so its fields are not validated again. */
export function decodeElection(manifestBytes: Uint8Array, pinnedId: Uint8Array): Election {
  requirePinnedId(manifestBytes, pinnedId);
  const manifest = JSON.parse(decodeUtf8(manifestBytes)) as Manifest;
  requireCheck(
    manifest.format_version <= LATEST_FORMAT_VERSION,
    "manifest.version",
    `format_version is ${manifest.format_version}, expected at most ${LATEST_FORMAT_VERSION}`,
  );
  const faultCount = Math.floor((manifest.replicas.length - 1) / 3);
  return {
    id: pinnedId,
    manifest,
    replicaKeys: manifest.replicas.map((replica) => hex.decode(replica.signing_key)),
    quorumSize: 2 * faultCount + 1,
    weakQuorumSize: faultCount + 1,
  };
}
