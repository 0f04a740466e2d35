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
import { encodeDimensions } from "../../src/verifier/board/blobs";
import { type Election, ROLES, type Trustee, verifyManifest } from "../../src/verifier/election";
import type { Manifest } from "../../src/verifier/manifest-schema";
import vectors from "../client-vectors.json";
import { createReferenceTree } from "../reference-tree";

export const CEREMONY_TIMEOUT_MS = 1000;
export const OPENING_TIME = 10_000;
const CLOSING_TIME = 20_000;
export const VOTER_SECRET = 7n;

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

export class BoardBuilder {
  readonly election: Election;
  readonly entries: Uint8Array[] = [];
  private readonly files = new Map<string, Uint8Array>();

  constructor(roll = encodePublicKey(VOTER_SECRET), rollSize = 1) {
    const manifest: Manifest = JSON.parse(vectors.manifest);
    manifest.opening_time = new Date(OPENING_TIME).toISOString().replace(".000", "");
    manifest.closing_time = new Date(CLOSING_TIME).toISOString().replace(".000", "");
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
    this.appendEntry(0x00, encodeUint(time, 8));
  }

  appendTrusteeEntry(type: number, author: Trustee, ...body: Uint8Array[]): void {
    const header = Uint8Array.of(type, 1, ROLES.indexOf(author.committee.role), 0, author.index);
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

  /** Returns the `stored_blob` of one record. */
  storeBlob(record: Uint8Array, replicaIndexes = [0, 1, 2]): Uint8Array {
    const reference = this.addBlob(record);
    const acknowledgements = replicaIndexes.map((index) =>
      Uint8Array.of(
        index,
        ...signMessage(
          `replica ${index}`,
          encodeLabel("blob-stored"),
          this.election.id,
          this.firstEntryHash,
          ...reference,
        ),
      ),
    );
    return concatBytes(...reference, encodeList(acknowledgements));
  }

  /** Closes the polls, and returns the archive's files by path. */
  finishArchive(): Map<string, Uint8Array> {
    this.appendTick(CLOSING_TIME);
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

  private addBlob(record: Uint8Array): [id: Uint8Array, dimensions: Uint8Array] {
    const dimensions = encodeDimensions({ recordSize: record.length, recordCount: 1 });
    const descriptor = concatBytes(encodeLabel("blob"), dimensions, computeHash(record));
    const id = computeHash(descriptor);
    this.files
      .set(`blob/${hex.encode(id)}/descriptor`, descriptor)
      .set(`blob/${hex.encode(id)}/0`, record);
    return [id, dimensions];
  }
}
