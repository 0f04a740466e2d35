/** Decodes and authenticates the trustees' entries: docs/specification/election.md. */
import { type ReplicaSignature, SIGNATURE_BYTE_COUNT } from "../../protocol/checkpoint";
import {
  type ByteReader,
  concatBytes,
  encodeLabel,
  hex,
  requireCheck,
  VerificationError,
} from "../../protocol/encoding";
import { readTotals } from "../../protocol/totals";
import {
  type BlobDimensions,
  type BlobReference,
  encodeDimensions,
  readBlobReference,
  readHexHash,
} from "../board/blobs";
import { type Election, ROLES, type Trustee } from "../election";
import { readCommitmentProof } from "../proofs/commitment";
import { readAggregateShare, readDecryptionProof } from "../proofs/decryption";
import { readComplaint, readDeal } from "../proofs/key-generation";
import { readShuffleProof } from "../proofs/terelius-wikstrom-shuffle";
import { readVerifiableShare } from "../proofs/verifiable-share";
import { isSignedBy, isSignedByQuorum, readSignatures } from "../signatures";

const SALT_BYTE_COUNT = 32;
const SUBJECTS = ["commitment", "shuffle"] as const;

type Body = ReturnType<typeof readBody>;

interface EntryFormat {
  type: number;
  version: number;
}

export interface EntryLocation {
  logIndex: number;
  entryHash: string;
}

export type TrusteeEntry<Type extends Body["type"] = Body["type"]> = Extract<Body, { type: Type }> &
  EntryLocation & { author: Trustee; storedBlobs: BlobReference[] };

function readTrustee(election: Election, reader: ByteReader): Trustee {
  const role = ROLES[reader.readUint(1)];
  const index = reader.readUint(2);
  const trustee = role && election.committees[role].members[index];
  requireCheck(
    trustee,
    "encoding",
    `the manifest has no trustee with role ${role} and index ${index}`,
  );
  return trustee;
}

/** Checks a proof's encoding and returns its bytes, which can be sent to another thread. */
function readProofBytes(
  reader: ByteReader,
  readProof: (reader: ByteReader) => unknown,
): Uint8Array {
  const startOffset = reader.offset;
  readProof(reader);
  return reader.copyBytesSince(startOffset);
}

function readVerdict(election: Election, reader: ByteReader) {
  const subject = SUBJECTS[reader.readUint(1)];
  requireCheck(subject, "encoding", "expected the verdict subject 0 or 1");
  const subjectAuthor = readTrustee(election, reader);
  const subjectHash = readHexHash(reader);
  const failedCheck = reader.readOptional(() =>
    String.fromCharCode(...reader.readBytes(reader.readUint(2))),
  );
  requireCheck(
    failedCheck === undefined || /^[ -~]{1,100}$/.test(failedCheck),
    "encoding",
    "expected a failed check of 1 to 100 printable ASCII characters",
  );
  return { subject, subjectAuthor, subjectHash, failedCheck };
}

export type Totals = ReturnType<typeof readTotals>;

function readBody(
  election: Election,
  { type, version }: EntryFormat,
  reader: ByteReader,
  readBlob: () => BlobReference,
) {
  switch (type) {
    case 0x20:
      return { type: "deal", deal: readDeal(reader) } as const;
    case 0x21:
      return { type: "complaint", complaint: readComplaint(reader) } as const;
    case 0x22:
      return {
        type: "confirmation",
        round: reader.readUint(2),
        dealerSetHash: readHexHash(reader),
      } as const;
    case 0x23:
      return {
        type: "commitment",
        commitment: readBlob(),
        proofRecords: readBlob(),
        proof: readProofBytes(reader, readCommitmentProof),
      } as const;
    case 0x24:
      return {
        type: "ready",
        hasWaiver: reader.readOptional(() => true) ?? false,
        attempt: reader.readUint(1),
        keepList: version === 1 ? readBlob() : undefined,
      } as const;
    case 0x25:
      return {
        type: "shuffle",
        attempt: reader.readUint(2),
        inputHash: readHexHash(reader),
        output: readBlob(),
        /** The reply in version 1, and the whole proof in version 2. */
        proofBlob: readBlob(),
        inlineProof: version === 1 ? readProofBytes(reader, readShuffleProof) : undefined,
        salt: version === 1 ? undefined : reader.readBytes(SALT_BYTE_COUNT),
      } as const;
    case 0x26:
      return { type: "verdict", ...readVerdict(election, reader) } as const;
    case 0x27:
      return {
        type: "decryptionShare",
        listHash: readHexHash(reader),
        shards: reader.readList(() => ({
          share: readBlobReference(reader),
          proof: readProofBytes(reader, readDecryptionProof),
        })),
      } as const;
    case 0x28:
      return { type: "result", listHash: readHexHash(reader), totals: readTotals(reader) } as const;
    case 0x29:
      return {
        type: "plaintexts",
        listHash: readHexHash(reader),
        shardIndex: reader.readUint(2),
        plaintexts: readBlob(),
      } as const;
    case 0x2a:
      return {
        type: "aggregateShare",
        listHash: readHexHash(reader),
        claimHash: readHexHash(reader),
        proof: readProofBytes(reader, readAggregateShare),
      } as const;
    case 0x2b:
      return {
        type: "accusation",
        accused: readTrustee(election, reader),
        shardIndex: reader.readUint(2),
        share: readBlob(),
      } as const;
    case 0x2c:
      return { type: "overdue", leaseNumber: reader.readUint(4) } as const;
    case 0x2d:
      return { type: "verifiableShare", share: readVerifiableShare(reader) } as const;
    default:
      throw new VerificationError("encoding", `unknown entry type ${type}`);
  }
}

/** `reader` holds the whole entry, and has read its type and version. */
export function readTrusteeEntry(
  election: Election,
  firstEntryHash: string,
  format: EntryFormat,
  reader: ByteReader,
  location: EntryLocation,
): TrusteeEntry {
  const author = readTrustee(election, reader);
  const acknowledgements = new Map<BlobReference, ReplicaSignature[]>();
  const body = readBody(election, format, reader, () => {
    const reference = readBlobReference(reader);
    acknowledgements.set(reference, readSignatures(reader));
    return reference;
  });
  const signedFirstEntryHash = readHexHash(reader);
  const message = concatBytes(encodeLabel("trustee-entry"), election.id, reader.copyBytesSince(0));
  const signature = reader.readBytes(SIGNATURE_BYTE_COUNT);
  reader.requireEnd();
  requireCheck(
    isSignedBy(author.signingKey, signature, message),
    "invalid_signature",
    `entry.signature: invalid signature of ${author.name}`,
  );
  requireCheck(
    signedFirstEntryHash === firstEntryHash,
    "invalid_content",
    `the first entry hash is ${signedFirstEntryHash}, expected ${firstEntryHash}`,
  );
  for (const [blob, signatures] of acknowledgements) {
    requireCheck(
      isSignedByQuorum(
        election,
        signatures,
        concatBytes(
          encodeLabel("blob-stored"),
          election.id,
          hex.decode(firstEntryHash),
          hex.decode(blob.id),
          encodeDimensions(blob),
        ),
      ),
      "invalid_signature",
      `blob.acknowledgements: no quorum has acknowledged blob ${blob.id}`,
    );
  }
  return { ...body, ...location, author, storedBlobs: [...acknowledgements.keys()] };
}

export function requireDimensions(
  name: string,
  actual: BlobDimensions,
  recordSize: number,
  recordCount: number,
): void {
  requireCheck(
    actual.recordSize === recordSize && actual.recordCount === recordCount,
    "invalid_content",
    `the ${name} blob is ${actual.recordSize} × ${actual.recordCount}, expected ${recordSize} × ${recordCount}`,
  );
}

export function requireReplica({ author, type }: TrusteeEntry): void {
  requireCheck(
    author.committee.role === "replica",
    "unauthorized",
    `${author.name} cannot post an entry of type ${type}`,
  );
}
