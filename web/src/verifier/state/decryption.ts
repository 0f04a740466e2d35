import { isDeepStrictEqual } from "node:util";
import { requireCheck } from "../../protocol/encoding";
import { POINT_BYTE_COUNT } from "../../protocol/group";
import type { BlobReference } from "../board/blobs";
import type { Election } from "../election";
import { requireDimensions, requireReplica, type Totals, type TrusteeEntry } from "./trustee-entry";

/** A Plaintexts entry and the aggregate shares that answer it. */
export interface Claim {
  entry: TrusteeEntry<"plaintexts">;
  aggregateShares: TrusteeEntry<"aggregateShare">[];
}

type DecryptionEntry = TrusteeEntry<
  "decryptionShare" | "plaintexts" | "aggregateShare" | "accusation" | "result"
>;

function requireFirstOfAuthor(
  { author, type }: TrusteeEntry,
  earlierEntries: TrusteeEntry[],
): void {
  const earlier = earlierEntries.find((entry) => entry.author === author);
  requireCheck(
    !earlier,
    "duplicate",
    `${author.name} has this ${type} entry at log index ${earlier?.logIndex}`,
  );
}

/** The state from the seal on. */
export class Decryption {
  readonly shardCount: number;
  readonly shares: TrusteeEntry<"decryptionShare">[] = [];
  readonly claims: Claim[] = [];
  readonly accusations: (TrusteeEntry<"accusation"> & {
    shareProof: Uint8Array;
    shareLogIndex: number;
  })[] = [];
  readonly results: TrusteeEntry<"result">[] = [];
  certifiedTotals?: Totals;

  constructor(
    private readonly election: Election,
    readonly listHash: string,
    private readonly ballotCount: number,
  ) {
    this.shardCount = Math.min(election.committees.replica.members.length, ballotCount);
  }

  getShardStart(shardIndex: number): number {
    return Math.floor((shardIndex * this.ballotCount) / this.shardCount);
  }

  applyEntry(entry: DecryptionEntry): void {
    if (entry.type === "accusation") return this.applyAccusation(entry);
    requireCheck(
      entry.listHash === this.listHash,
      "invalid_content",
      `the list hash is ${entry.listHash}, expected ${this.listHash}`,
    );
    switch (entry.type) {
      case "decryptionShare":
        return this.applyShare(entry);
      case "plaintexts":
        return this.applyPlaintexts(entry);
      case "aggregateShare":
        return this.applyAggregateShare(entry);
      case "result":
        return this.applyResult(entry);
    }
  }

  private applyShare(entry: TrusteeEntry<"decryptionShare">): void {
    requireFirstOfAuthor(entry, this.shares);
    requireCheck(
      entry.shards.length === this.shardCount,
      "invalid_content",
      `the share has ${entry.shards.length} shards, expected ${this.shardCount}`,
    );
    entry.shards.forEach(({ share }, shardIndex) => this.requireShard("share", share, shardIndex));
    this.shares.push(entry);
  }

  private applyPlaintexts(entry: TrusteeEntry<"plaintexts">): void {
    requireReplica(entry);
    this.requireShard("plaintexts", entry.plaintexts, entry.shardIndex);
    requireFirstOfAuthor(
      entry,
      this.listClaims(entry.shardIndex).map((claim) => claim.entry),
    );
    requireCheck(
      !this.election.rules.requiresLoggedShares || this.hasThresholds(this.shares),
      "premature",
      "a committee lacks its threshold of decryption shares",
    );
    this.claims.push({ entry, aggregateShares: [] });
  }

  private applyAggregateShare(entry: TrusteeEntry<"aggregateShare">): void {
    const claim = this.claims.find((candidate) => candidate.entry.entryHash === entry.claimHash);
    requireCheck(claim, "premature", `Plaintexts entry ${entry.claimHash} is not logged`);
    requireFirstOfAuthor(entry, claim.aggregateShares);
    claim.aggregateShares.push(entry);
  }

  private applyAccusation(entry: TrusteeEntry<"accusation">): void {
    const { accused, share, shardIndex } = entry;
    requireReplica(entry);
    this.requireShard("share", share, shardIndex);
    requireFirstOfAuthor(
      entry,
      this.accusations.filter((other) => other.accused === accused),
    );
    const shareEntry = this.shares.find(({ author }) => author === accused);
    requireCheck(shareEntry, "premature", `${accused.name} has no decryption share`);
    const shard = shareEntry.shards[shardIndex]!;
    requireCheck(
      share.id === shard.share.id,
      "invalid_content",
      `the share blob is ${share.id}, expected ${shard.share.id}`,
    );
    this.accusations.push({
      ...entry,
      shareProof: shard.proof,
      shareLogIndex: shareEntry.logIndex,
    });
  }

  private applyResult(entry: TrusteeEntry<"result">): void {
    requireReplica(entry);
    requireFirstOfAuthor(entry, this.results);
    requireCheck(
      this.areConsistentTotals(entry.totals),
      "invalid_content",
      `the totals do not match the manifest's questions and ${this.ballotCount} ballots`,
    );
    for (let shardIndex = 0; shardIndex < this.shardCount; shardIndex++) {
      requireCheck(
        this.listClaims(shardIndex).some((claim) => this.hasThresholds(claim.aggregateShares)),
        "premature",
        `shard ${shardIndex} has no plaintexts with both thresholds of aggregate shares`,
      );
    }
    this.results.push(entry);
    const equalResults = this.results.filter(({ totals }) =>
      isDeepStrictEqual(totals, entry.totals),
    );
    if (equalResults.length === this.election.quorumSize) this.certifiedTotals = entry.totals;
  }

  private areConsistentTotals({ ballotCount, invalidCount, questions }: Totals): boolean {
    return (
      ballotCount === this.ballotCount &&
      isDeepStrictEqual(
        questions.map(({ choiceTotals }) => choiceTotals.length),
        this.election.manifest.questions.map(({ choices }) => choices.length),
      ) &&
      questions.every(
        ({ choiceTotals, blankTotal }) =>
          choiceTotals.reduce((sum, total) => sum + total, blankTotal) ===
          ballotCount - invalidCount,
      )
    );
  }

  private listClaims(shardIndex: number): Claim[] {
    return this.claims.filter((claim) => claim.entry.shardIndex === shardIndex);
  }

  private hasThresholds(entries: TrusteeEntry[]): boolean {
    return Object.values(this.election.committees).every(
      (committee) =>
        entries.filter(({ author }) => author.committee === committee).length >=
        committee.threshold,
    );
  }

  private requireShard(name: string, blob: BlobReference, shardIndex: number): void {
    requireCheck(
      shardIndex < this.shardCount,
      "invalid_content",
      `shard index ${shardIndex} is not below ${this.shardCount}`,
    );
    const shardSize = this.getShardStart(shardIndex + 1) - this.getShardStart(shardIndex);
    requireDimensions(name, blob, POINT_BYTE_COUNT, shardSize);
  }
}
