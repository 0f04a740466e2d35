/** A validated manifest, with its trustees and committees. */
import { ed25519 } from "@noble/curves/ed25519.js";
import {
  computeHash,
  concatBytes,
  encodeLabel,
  encodeUint,
  hex,
  requireCheck,
} from "../protocol/encoding";
import type { Point } from "../protocol/group";
import {
  decodeElection,
  type Election as PinnedElection,
  requirePinnedId,
} from "../protocol/manifest";
import { deriveRules, type ElectionRules } from "../protocol/rules";
import { type Manifest, parseManifest } from "./manifest-schema";
import { tryDecompressPoint } from "./math/points";
import { isSignedBy } from "./signatures";
import { tryParseEpochNanoseconds } from "./time";

/** In the order of their encoding. */
export const ROLES = ["mixer", "replica"] as const;
export type Role = (typeof ROLES)[number];

/** There is one object for each trustee, so it can be the key of a Map. */
export interface Trustee {
  committee: Committee;
  index: number;
  /** Such as "mixer 3". */
  name: string;
  signingKey: Uint8Array;
  encryptionKey: Point;
  authorHash: Uint8Array;
}

export interface Committee {
  role: Role;
  members: Trustee[];
  threshold: number;
  ceremonyFloor: number;
  shuffleFloor: number;
}

export interface Election extends PinnedElection {
  manifest: Manifest;
  rules: ElectionRules;
  committees: Record<Role, Committee>;
}

/** Tells whether trustees commit to their permutations, and post keep lists. */
export function hasCommitments({ rules }: Pick<Election, "rules">): boolean {
  return rules.shuffle.proof === "terelius-wikstrom";
}

function requireContent(condition: unknown, detail: string): asserts condition {
  requireCheck(condition, "manifest.content", detail);
}

function hasPrimeOrder(signingKey: Uint8Array): boolean {
  if (!ed25519.utils.isValidPublicKey(signingKey, false)) return false;
  const point = ed25519.Point.fromBytes(signingKey);
  return !point.is0() && point.isTorsionFree();
}

function verifyKeys({ replicas, mixers, registrars }: Manifest): void {
  const identities = [...replicas, ...mixers, ...registrars];
  for (const { name, signing_key, encryption_key } of identities) {
    requireContent(hasPrimeOrder(hex.decode(signing_key)), `invalid signing_key of ${name}`);
    const encryptionKey = tryDecompressPoint(hex.decode(encryption_key));
    requireContent(encryptionKey && !encryptionKey.is0(), `invalid encryption_key of ${name}`);
  }
  const keys = identities.flatMap((identity) => [identity.signing_key, identity.encryption_key]);
  requireContent(new Set(keys).size === keys.length, "a key occurs twice");
}

function verifyAllowance({ format_version, rules }: Manifest): void {
  if (rules?.allowance_ms === undefined) return;
  requireContent(format_version >= 4, `version ${format_version} has no key allowance_ms`);
  const minimumMs = rules.cascade.first_turn_ms + rules.cascade.second_turn_ms;
  requireContent(
    rules.allowance_ms >= minimumMs,
    `allowance_ms ${rules.allowance_ms} is below both turns' ${minimumMs}`,
  );
}

function computeThresholds(role: Role, size: number) {
  if (role === "replica") {
    requireContent(size % 3 === 1, `the replica count is ${size}, expected 3f + 1`);
    const faultCount = (size - 1) / 3;
    return {
      threshold: faultCount + 1,
      ceremonyFloor: 2 * faultCount + 1,
      shuffleFloor: faultCount + 1,
    };
  }
  const threshold = Math.floor((2 * size) / 3) + 1;
  return {
    threshold,
    ceremonyFloor: threshold + Math.floor((size - threshold) / 2),
    shuffleFloor: Math.floor(size / 2) + 1,
  };
}

function buildCommittee(id: Uint8Array, manifest: Manifest, role: Role): Committee {
  const identities = manifest[`${role}s`];
  const declared = manifest[`${role}_committee`];
  const expected = computeThresholds(role, identities.length);
  requireContent(
    declared.size === identities.length &&
      declared.threshold === expected.threshold &&
      declared.ceremony_floor === expected.ceremonyFloor &&
      declared.shuffle_floor === expected.shuffleFloor,
    `${role}_committee is ${JSON.stringify(declared)}, but ${identities.length} members give ${JSON.stringify(expected)}`,
  );
  const committee: Committee = { role, members: [], ...expected };
  committee.members = identities.map((identity, index) => ({
    committee,
    index,
    name: `${role} ${index}`,
    signingKey: hex.decode(identity.signing_key),
    encryptionKey: tryDecompressPoint(hex.decode(identity.encryption_key))!,
    authorHash: computeHash(
      encodeLabel("proof-author"),
      id,
      encodeUint(ROLES.indexOf(role), 1),
      encodeUint(index, 2),
    ),
  }));
  return committee;
}

export function isSignedByRegistrar(
  manifest: Manifest,
  registrarIndex: number,
  signature: Uint8Array,
  message: Uint8Array,
): boolean {
  const key = hex.decode(manifest.registrars[registrarIndex]!.signing_key);
  return isSignedBy(key, signature, message);
}

function verifyRollSignatures(manifest: Manifest): void {
  const { hash, size, signatures } = manifest.roll;
  requireContent(
    signatures.length === manifest.registrars.length,
    `the roll has ${signatures.length} signatures, expected ${manifest.registrars.length}`,
  );
  const message = concatBytes(
    encodeLabel("roll-signature"),
    hex.decode(manifest.nonce),
    hex.decode(hash),
    encodeUint(size, 4),
  );
  signatures.forEach((signature, index) =>
    requireCheck(
      isSignedByRegistrar(manifest, index, hex.decode(signature), message),
      "manifest.roll_signature",
      `invalid signature of registrar ${index}`,
    ),
  );
}

export function verifyManifest(bytes: Uint8Array, pinnedId: Uint8Array): Election {
  requirePinnedId(bytes, pinnedId);
  const manifest = parseManifest(bytes);
  const { opening_time, closing_time, timeouts } = manifest;
  requireContent(
    tryParseEpochNanoseconds(opening_time)! < tryParseEpochNanoseconds(closing_time)!,
    `opening_time ${opening_time} is not before closing_time ${closing_time}`,
  );
  const pinned = decodeElection(bytes, pinnedId);
  const election = { ...pinned, rules: deriveRules(manifest, pinned.weakQuorumSize - 1) };
  const { keyDeadline, minimumTickGapMs, embargoTime } = election.rules;
  const embargoLimit = manifest.rehearsal ? opening_time : closing_time;
  requireContent(
    !embargoTime ||
      tryParseEpochNanoseconds(embargoTime)! > tryParseEpochNanoseconds(embargoLimit)!,
    `embargo_time ${embargoTime} is not after ${embargoLimit}`,
  );
  requireContent(
    tryParseEpochNanoseconds(keyDeadline)! <= tryParseEpochNanoseconds(opening_time)!,
    `key_deadline ${keyDeadline} is after opening_time ${opening_time}`,
  );
  requireContent(
    timeouts.maximum_tick_gap_ms >= minimumTickGapMs,
    `maximum_tick_gap_ms ${timeouts.maximum_tick_gap_ms} is below ${minimumTickGapMs}`,
  );
  requireContent(
    hasCommitments(election) || manifest.rules!.cascade.commitment_lead_ms === 0,
    "commitment_lead_ms must be 0, because the shuffle proof has no commitments",
  );
  verifyAllowance(manifest);
  verifyKeys(manifest);
  verifyRollSignatures(manifest);
  const committees = {
    mixer: buildCommittee(pinnedId, manifest, "mixer"),
    replica: buildCommittee(pinnedId, manifest, "replica"),
  };
  return { ...election, manifest, committees };
}
