/** Signs boards of 4 replicas, 1 mixer and 1 voter, for the rules that no sample archive reaches. */
import { ed25519 } from "@noble/curves/ed25519.js";
import {
  base64,
  computeHash,
  concatBytes,
  encodeLabel,
  encodeUint,
  hex,
  utf8ToBytes,
} from "../../src/protocol/encoding";
import { encodePoint, GENERATOR } from "../../src/protocol/group";
import { hashLeaf } from "../../src/protocol/merkle";
import type { ShuffleScheme } from "../../src/protocol/rules";
import { encodeDimensions } from "../../src/verifier/board/blobs";
import { type Election, ROLES, type Trustee, verifyManifest } from "../../src/verifier/election";
import type { Manifest } from "../../src/verifier/manifest-schema";
import vectors from "../client-vectors.json";
import { createReferenceTree } from "../reference-tree";

export const CEREMONY_TIMEOUT_MS = 1000;
export const OPENING_TIME = 10_000;
export const CLOSING_TIME = 20_000;
export const VOTER_SECRET = 7n;
export const BAYER_GROTH: ShuffleScheme = { proof: "bayer-groth", round_limit: 1 };

export function encodePublicKey(secret: bigint): Uint8Array {
  return encodePoint(GENERATOR.multiplyUnsafe(secret));
}

export function deriveDecryptionKey(name: string): bigint {
  return BigInt(`0x${hex.encode(utf8ToBytes(name))}`);
}

function deriveSigningSeed(name: string): Uint8Array {
  return computeHash(utf8ToBytes(name));
}

export function signMessage(signerName: string, ...parts: Uint8Array[]): Uint8Array {
  return ed25519.sign(concatBytes(...parts), deriveSigningSeed(signerName));
}

export function encodeList(elements: Uint8Array[]): Uint8Array {
  return concatBytes(encodeUint(elements.length, 4), ...elements);
}

function signAsReplicas(replicaIndexes: number[], ...parts: Uint8Array[]): Uint8Array {
  return encodeList(
    replicaIndexes.map((index) =>
      Uint8Array.of(index, ...signMessage(`replica ${index}`, ...parts)),
    ),
  );
}

function formatTime(timeMs: number): string {
  return new Date(timeMs).toISOString().replace(".000", "");
}

/** Returns `manifest` in version 4, with its keys in the canonical order. */
export function upgradeManifest(manifest: Manifest, shuffle: ShuffleScheme): Manifest {
  const { replicas, mixers, registrars, replica_committee, mixer_committee, roll, ...head } =
    manifest;
  return {
    ...head,
    format_version: 4,
    minimum_ballot_count: 1,
    timeouts: { ...head.timeouts, maximum_tick_gap_ms: 13_000 },
    rules: {
      key_deadline: formatTime(0),
      suspension_window_ms: 900_000,
      cascade: {
        first_turn_ms: 13_000,
        second_turn_ms: 19_000,
        deadline_ms: 420_000,
        commitment_lead_ms: 0,
      },
      verifiable_shares: true,
      shuffle,
    },
    replicas,
    mixers,
    registrars,
    replica_committee,
    mixer_committee,
    roll,
  };
}

export interface BoardOptions {
  roll?: Uint8Array;
  rollSize?: number;
  /** Selects manifest version 4 instead of version 1. */
  shuffle?: ShuffleScheme;
}

export class BoardBuilder {
  readonly election: Election;
  readonly entries: Uint8Array[] = [];
  private readonly files = new Map<string, Uint8Array>();
  private timeMs = 0;

  constructor({ roll = encodePublicKey(VOTER_SECRET), rollSize = 1, shuffle }: BoardOptions = {}) {
    const version1: Manifest = JSON.parse(vectors.manifest);
    const manifest = shuffle ? upgradeManifest(version1, shuffle) : version1;
    manifest.rehearsal = false;
    manifest.opening_time = formatTime(OPENING_TIME);
    manifest.closing_time = formatTime(CLOSING_TIME);
    manifest.timeouts.ceremony_timeout_ms = CEREMONY_TIMEOUT_MS;
    for (const identity of [...manifest.replicas, ...manifest.mixers, ...manifest.registrars]) {
      identity.signing_key = hex.encode(ed25519.getPublicKey(deriveSigningSeed(identity.name)));
      identity.encryption_key = hex.encode(encodePublicKey(deriveDecryptionKey(identity.name)));
    }
    const [rollId] = this.addBlob(roll);
    const message = [
      encodeLabel("roll-signature"),
      hex.decode(manifest.nonce),
      rollId,
      encodeUint(rollSize, 4),
    ];
    const signatures = manifest.registrars.map(({ name }) =>
      hex.encode(signMessage(name, ...message)),
    );
    manifest.roll = { hash: hex.encode(rollId), size: rollSize, signatures };
    const bytes = utf8ToBytes(JSON.stringify(manifest));
    this.files.set("manifest.json", bytes);
    this.election = verifyManifest(bytes, computeHash(bytes));
    this.appendTick(0);
  }

  get firstEntryHash(): Uint8Array {
    return hashLeaf(this.entries[0]!);
  }

  appendEntry(type: number, ...parts: Uint8Array[]): void {
    this.entries.push(concatBytes(Uint8Array.of(type), ...parts));
  }

  appendTick(time: number): void {
    this.timeMs = time;
    this.appendEntry(0x00, encodeUint(time, 8));
  }

  /** Appends an entry that a quorum of the replicas' operators signs under `label`. */
  appendOrder(type: number, label: string, body: Uint8Array, replicaIndexes = [0, 1, 2]): void {
    const signatures = signAsReplicas(replicaIndexes, encodeLabel(label), this.election.id, body);
    this.appendEntry(type, Uint8Array.of(1), body, signatures);
  }

  /** `format` is the type, or the type and a format version other than 1. */
  appendTrusteeEntry(
    format: number | [number, number],
    author: Trustee,
    ...body: Uint8Array[]
  ): void {
    const [type, version] = Array.isArray(format) ? format : [format, 1];
    const header = Uint8Array.of(
      type,
      version,
      ROLES.indexOf(author.committee.role),
      0,
      author.index,
    );
    const signature = signMessage(
      author.name,
      encodeLabel("trustee-entry"),
      this.election.id,
      header,
      ...body,
      this.firstEntryHash,
    );
    this.entries.push(concatBytes(header, ...body, this.firstEntryHash, signature));
  }

  /** Returns the `stored_blob` of one chunk. */
  storeBlob(records: Uint8Array, { recordCount = 1, replicaIndexes = [0, 1, 2] } = {}): Uint8Array {
    const reference = this.addBlob(records, recordCount);
    const prefix = [encodeLabel("blob-stored"), this.election.id, this.firstEntryHash];
    return concatBytes(...reference, signAsReplicas(replicaIndexes, ...prefix, ...reference));
  }

  /** Closes the polls, and returns the archive's files by path. */
  finishArchive(): Map<string, Uint8Array> {
    this.appendTick(Math.max(this.timeMs, CLOSING_TIME));
    const { entries, election } = this;
    const root = createReferenceTree((index) => entries[index]!).computeRoot(0, entries.length);
    const message = `mixvote/v1/${hex.encode(election.id)}\n${entries.length}\n${base64.encode(root)}\n`;
    const signatureLines = election.replicaKeys.map((key, index) => {
      const keyName = `mixvote/replica/${index}`;
      const keyId = computeHash(utf8ToBytes(`${keyName}\n\x01`), key).subarray(0, 4);
      const signature = signMessage(`replica ${index}`, utf8ToBytes(message));
      return `— ${keyName} ${base64.encode(concatBytes(keyId, signature))}\n`;
    });
    return this.files
      .set("checkpoint", utf8ToBytes(`${message}\n${signatureLines.join("")}`))
      .set(`tile/0/000.p/${entries.length}`, concatBytes(...entries.map(hashLeaf)))
      .set(
        `tile/entries/000.p/${entries.length}`,
        concatBytes(...entries.flatMap((entry) => [encodeUint(entry.length, 2), entry])),
      );
  }

  private addBlob(records: Uint8Array, recordCount = 1): [id: Uint8Array, dimensions: Uint8Array] {
    const dimensions = encodeDimensions({ recordSize: records.length / recordCount, recordCount });
    const descriptor = concatBytes(encodeLabel("blob"), dimensions, computeHash(records));
    const id = computeHash(descriptor);
    this.files
      .set(`blob/${hex.encode(id)}/descriptor`, descriptor)
      .set(`blob/${hex.encode(id)}/0`, records);
    return [id, dimensions];
  }
}
