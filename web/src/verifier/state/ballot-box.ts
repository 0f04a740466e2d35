import { SIGNATURE_BYTE_COUNT } from "../../protocol/checkpoint";
import {
  ByteReader,
  computeHash,
  concatBytes,
  encodeLabel,
  encodeUint,
  equalBytes,
  HASH_BYTE_COUNT,
  hex,
  requireCheck,
  VerificationError,
} from "../../protocol/encoding";
import { encodePoint, POINT_BYTE_COUNT } from "../../protocol/group";
import { ByteStringSet } from "../byte-string-set";
import { type Election, isSignedByRegistrar } from "../election";
import { runAsCheck } from "../failure";
import { requireEquation } from "../proofs/equations";
import { sumPoints } from "../math/multiplication";
import { readPoint } from "../math/points";
import { buildSchnorrEquation, readSchnorrProof } from "../proofs/sigma";
import type { Clock } from "./clock";
import { CurrentBallots } from "./current-ballots";
import type { EntryLocation } from "./trustee-entry";

const NO_BALLOT_HASH = new Uint8Array(HASH_BYTE_COUNT);
const ROLL_INDEX_BYTE_COUNT = 4;
const REVOTE_BURST_SIZE = 20;
const MAXIMUM_REISSUE_COUNT = 15;
const MAXIMUM_REGISTRAR_COUNT = 8;
/** In the order of their encoding. */
const REVOCATION_REASONS = ["paper", "ineligible"] as const;

function prefixRollIndex(rollIndex: number, key: Uint8Array): Uint8Array {
  return concatBytes(encodeUint(rollIndex, ROLL_INDEX_BYTE_COUNT), key);
}

/** The credentials' keys and current ballots. It uses no `Map`, which holds at most 2^24 entries. */
export class BallotBox {
  readonly currentBallots: CurrentBallots;
  readonly revocationCounts = { paper: 0, ineligible: 0 };
  /** 1 for each revoked roll index. */
  private readonly revocationFlags: Uint8Array;
  /** Each element is a roll index followed by a key that a reissue gave it. */
  private readonly reissuedKeys = new ByteStringSet(ROLL_INDEX_BYTE_COUNT + POINT_BYTE_COUNT);
  /** By roll index: the number of reissues, and the last one's insertion index in `reissuedKeys`. */
  private readonly reissueCounts: Uint8Array;
  private readonly lastReissueIndexes: Uint32Array;
  private readonly ephemeralKeys = new ByteStringSet(POINT_BYTE_COUNT);
  private readonly replacedHashes = new ByteStringSet(HASH_BYTE_COUNT);

  constructor(
    private readonly election: Election,
    private readonly roll: Uint8Array,
    private readonly clock: Clock,
  ) {
    this.currentBallots = new CurrentBallots(election.manifest.roll.size);
    this.revocationFlags = new Uint8Array(election.manifest.roll.size);
    this.reissueCounts = new Uint8Array(election.manifest.roll.size);
    this.lastReissueIndexes = new Uint32Array(election.manifest.roll.size);
    this.replacedHashes.add(NO_BALLOT_HASH);
  }

  /** Applies ballot rules 2 to 6. */
  applyBallot(ballot: Uint8Array, location: EntryLocation): void {
    const reader = new ByteReader(ballot);
    const rollIndex = reader.readUint(4);
    this.requireCurrentKey(rollIndex, reader.readBytes(POINT_BYTE_COUNT));
    const current = this.currentBallots.getBallot(rollIndex);
    requireCheck(
      !current || this.election.manifest.revoting_allowed,
      "already_voted",
      `roll index ${rollIndex} has a ballot`,
    );
    const replacedHash = reader.readHash();
    const expectedHash = current?.entryHash ?? NO_BALLOT_HASH;
    if (!equalBytes(replacedHash, expectedHash)) {
      throw new VerificationError(
        this.replacedHashes.has(replacedHash) ? "stale_replaced_hash" : "unknown_replaced_hash",
        `the replaced hash is ${hex.encode(replacedHash)}, expected ${hex.encode(expectedHash)}`,
      );
    }
    const ciphertext = reader.readBytes(2 * POINT_BYTE_COUNT);
    const ephemeralKey = ciphertext.subarray(0, POINT_BYTE_COUNT);
    if (this.ephemeralKeys.has(ephemeralKey)) {
      const detail = `an earlier ballot has the ephemeral key ${hex.encode(ephemeralKey)}`;
      throw new VerificationError("reused_ephemeral_key", detail);
    }
    const rateLimitTime = current ? this.advanceRateLimit(rollIndex, current.rateLimitTime) : 0;
    this.ephemeralKeys.add(ephemeralKey);
    this.replacedHashes.add(replacedHash);
    const entryHash = hex.decode(location.entryHash);
    this.currentBallots.setBallot(rollIndex, { ...location, entryHash, rateLimitTime }, ciphertext);
  }

  applyReissue(reader: ByteReader): void {
    const { id, manifest } = this.election;
    const rollIndex = reader.readUint(4);
    const replacedKey = encodePoint(readPoint(reader));
    const parts = reader.readList(() => ({
      key: readPoint(reader),
      proof: readSchnorrProof(reader),
      signature: reader.readBytes(SIGNATURE_BYTE_COUNT),
    }));
    reader.requireEnd();
    this.requireRegistrarCount("reissue.signature", parts.length);
    parts.forEach(({ key, proof, signature }, index) => {
      const message = concatBytes(
        encodeLabel("reissue"),
        id,
        encodeUint(index, 2),
        encodeUint(rollIndex, 4),
        replacedKey,
        encodePoint(key),
      );
      requireCheck(
        isSignedByRegistrar(manifest, index, signature, message),
        "invalid_signature",
        `reissue.signature: invalid signature of registrar ${index}`,
      );
      runAsCheck("invalid_proof", () =>
        requireEquation(
          "reissue.possession",
          buildSchnorrEquation(proof, computeHash(message), key),
        ),
      );
    });
    this.requireCurrentKey(rollIndex, replacedKey);
    requireCheck(
      this.reissueCounts[rollIndex]! < MAXIMUM_REISSUE_COUNT,
      "limit_reached",
      `roll index ${rollIndex} has had ${MAXIMUM_REISSUE_COUNT} reissues`,
    );
    const sum = sumPoints(parts.map((part) => part.key));
    const newKey = encodePoint(sum);
    requireCheck(
      !sum.is0() && !this.hasHadKey(rollIndex, newKey),
      "invalid_content",
      `the new key is the identity or an earlier key of roll index ${rollIndex}`,
    );
    this.reissueCounts[rollIndex]!++;
    this.lastReissueIndexes[rollIndex] = this.reissuedKeys.size;
    this.reissuedKeys.add(prefixRollIndex(rollIndex, newKey));
  }

  applyRevocation(reader: ByteReader): void {
    const { id, manifest } = this.election;
    const startOffset = reader.offset;
    const rollIndex = reader.readUint(4);
    const revokedKey = encodePoint(readPoint(reader));
    const reason = REVOCATION_REASONS[reader.readUint(1)];
    requireCheck(reason, "encoding", "expected the revocation reason 0 or 1");
    const message = concatBytes(encodeLabel("revocation"), id, reader.copyBytesSince(startOffset));
    const signatures = reader.readList(() => reader.readBytes(SIGNATURE_BYTE_COUNT));
    reader.requireEnd();
    this.requireRegistrarCount("revocation.signature", signatures.length);
    signatures.forEach((signature, index) =>
      requireCheck(
        isSignedByRegistrar(manifest, index, signature, message),
        "invalid_signature",
        `revocation.signature: invalid signature of registrar ${index}`,
      ),
    );
    this.requireCurrentKey(rollIndex, revokedKey);
    requireCheck(
      !this.currentBallots.getBallot(rollIndex),
      "already_voted",
      `roll index ${rollIndex} has a ballot`,
    );
    this.revocationFlags[rollIndex] = 1;
    this.revocationCounts[reason]++;
  }

  private requireRegistrarCount(check: string, count: number): void {
    const expectedCount = this.election.manifest.registrars.length;
    const detail = `the entry has ${count} signatures, expected ${expectedCount}`;
    requireCheck(count <= MAXIMUM_REGISTRAR_COUNT, "encoding", detail);
    requireCheck(count === expectedCount, "invalid_signature", `${check}: ${detail}`);
  }

  /** Checks ballot rule 6 and returns the credential's next T. */
  private advanceRateLimit(rollIndex: number, rateLimitTime: number): number {
    const intervalMs = this.election.manifest.revote_interval_ms;
    const earliestTime = rateLimitTime - (REVOTE_BURST_SIZE - 1) * intervalMs;
    requireCheck(
      earliestTime <= this.clock.time,
      "rate_limited",
      `roll index ${rollIndex} cannot revote before time ${earliestTime}`,
    );
    return Math.max(rateLimitTime, this.clock.time) + intervalMs;
  }

  private getRollKey(rollIndex: number): Uint8Array {
    return this.roll.subarray(rollIndex * POINT_BYTE_COUNT, (rollIndex + 1) * POINT_BYTE_COUNT);
  }

  private getCurrentKey(rollIndex: number): Uint8Array {
    if (this.reissueCounts[rollIndex] === 0) return this.getRollKey(rollIndex);
    const element = this.reissuedKeys.getKey(this.lastReissueIndexes[rollIndex]!);
    return element.subarray(ROLL_INDEX_BYTE_COUNT);
  }

  private hasHadKey(rollIndex: number, key: Uint8Array): boolean {
    return (
      equalBytes(this.getRollKey(rollIndex), key) ||
      this.reissuedKeys.has(prefixRollIndex(rollIndex, key))
    );
  }

  private requireCurrentKey(rollIndex: number, key: Uint8Array): void {
    const rollSize = this.election.manifest.roll.size;
    requireCheck(
      rollIndex < rollSize,
      "not_on_roll",
      `roll index ${rollIndex} is not below ${rollSize}`,
    );
    requireCheck(
      !this.revocationFlags[rollIndex],
      "revoked_index",
      `roll index ${rollIndex} is revoked`,
    );
    if (equalBytes(this.getCurrentKey(rollIndex), key)) return;
    throw new VerificationError(
      this.hasHadKey(rollIndex, key) ? "revoked_credential" : "unknown_credential",
      `the key is not the current one of roll index ${rollIndex}`,
    );
  }
}
