import { SIGNATURE_BYTE_COUNT } from "../../protocol/checkpoint";
import {
  ByteReader,
  computeHash,
  concatBytes,
  encodeLabel,
  encodeUint,
  equalBytes,
  hex,
  requireCheck,
} from "../../protocol/encoding";
import { encodePoint, POINT_BYTE_COUNT } from "../../protocol/group";
import { readHexHash } from "../board/blobs";
import { type Election, isSignedByRegistrar } from "../election";
import { runAsCheck } from "../failure";
import { requireEquation } from "../proofs/equations";
import { sumPoints } from "../math/multiplication";
import { readPoint } from "../math/points";
import { buildSchnorrEquation, readSchnorrProof } from "../proofs/sigma";
import type { Clock } from "./clock";
import type { EntryLocation } from "./trustee-entry";

const NO_BALLOT_HASH = "00".repeat(32);
const REVOTE_BURST_SIZE = 20;
const MAXIMUM_REISSUE_COUNT = 15;

interface CurrentBallot extends EntryLocation {
  ciphertext: Uint8Array;
  /** The specification's T. */
  rateLimitTime: number;
}

/** The credentials' keys and current ballots. Its maps are keyed by roll index. */
export class BallotBox {
  readonly currentBallots = new Map<number, CurrentBallot>();
  private readonly reissuedKeys = new Map<number, Uint8Array[]>();
  private readonly ephemeralKeys = new Set<string>();
  private readonly replacedHashes = new Set([NO_BALLOT_HASH]);

  constructor(
    private readonly election: Election,
    private readonly roll: Uint8Array,
    private readonly clock: Clock,
  ) {}

  /** Applies ballot rules 2 to 6. */
  applyBallot(ballot: Uint8Array, location: EntryLocation): void {
    const reader = new ByteReader(ballot);
    const rollIndex = reader.readUint(4);
    this.requireCurrentKey(rollIndex, reader.readBytes(POINT_BYTE_COUNT));
    const current = this.currentBallots.get(rollIndex);
    requireCheck(
      !current || this.election.manifest.revoting_allowed,
      "already_voted",
      `roll index ${rollIndex} has a ballot`,
    );
    const replacedHash = readHexHash(reader);
    const expectedHash = current?.entryHash ?? NO_BALLOT_HASH;
    requireCheck(
      replacedHash === expectedHash,
      this.replacedHashes.has(replacedHash) ? "stale_replaced_hash" : "unknown_replaced_hash",
      `the replaced hash is ${replacedHash}, expected ${expectedHash}`,
    );
    const ciphertext = new Uint8Array(reader.readBytes(2 * POINT_BYTE_COUNT));
    const ephemeralKey = hex.encode(ciphertext.subarray(0, POINT_BYTE_COUNT));
    requireCheck(
      !this.ephemeralKeys.has(ephemeralKey),
      "reused_ephemeral_key",
      `an earlier ballot has the ephemeral key ${ephemeralKey}`,
    );
    const rateLimitTime = current ? this.advanceRateLimit(rollIndex, current.rateLimitTime) : 0;
    this.ephemeralKeys.add(ephemeralKey);
    this.replacedHashes.add(replacedHash);
    this.currentBallots.set(rollIndex, { ...location, ciphertext, rateLimitTime });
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
    requireCheck(
      parts.length === manifest.registrars.length,
      "invalid_signature",
      `reissue.signature: the reissue has ${parts.length} parts, expected ${manifest.registrars.length}`,
    );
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
    const keys = this.listKeys(rollIndex);
    requireCheck(
      keys.length <= MAXIMUM_REISSUE_COUNT,
      "limit_reached",
      `roll index ${rollIndex} has had ${MAXIMUM_REISSUE_COUNT} reissues`,
    );
    const sum = sumPoints(parts.map((part) => part.key));
    const newKey = encodePoint(sum);
    requireCheck(
      !sum.is0() && !keys.some((key) => equalBytes(key, newKey)),
      "invalid_content",
      `the new key is the identity or an earlier key of roll index ${rollIndex}`,
    );
    this.reissuedKeys.set(rollIndex, [...keys, newKey]);
  }

  /** Returns the cascade's input: the first points in roll order, then the second points. */
  encodeInputList(): Uint8Array {
    const ciphertexts = [...this.currentBallots]
      .sort(([a], [b]) => a - b)
      .map(([, ballot]) => ballot.ciphertext);
    return Buffer.concat([
      ...ciphertexts.map((ciphertext) => ciphertext.subarray(0, POINT_BYTE_COUNT)),
      ...ciphertexts.map((ciphertext) => ciphertext.subarray(POINT_BYTE_COUNT)),
    ]);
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

  /** Returns every key that the roll index has had, the current one last. */
  private listKeys(rollIndex: number): Uint8Array[] {
    const offset = rollIndex * POINT_BYTE_COUNT;
    return (
      this.reissuedKeys.get(rollIndex) ?? [this.roll.subarray(offset, offset + POINT_BYTE_COUNT)]
    );
  }

  private requireCurrentKey(rollIndex: number, key: Uint8Array): void {
    const rollSize = this.election.manifest.roll.size;
    requireCheck(
      rollIndex < rollSize,
      "not_on_roll",
      `roll index ${rollIndex} is not below ${rollSize}`,
    );
    const matches = this.listKeys(rollIndex).map((candidate) => equalBytes(candidate, key));
    requireCheck(
      matches.at(-1),
      matches.includes(true) ? "revoked_credential" : "unknown_credential",
      `the key is not the current one of roll index ${rollIndex}`,
    );
  }
}
