import { requireCheck } from "../../protocol/encoding";
import { POINT_BYTE_COUNT, SCALAR_FIELD } from "../../protocol/group";
import { computeBlobId } from "../board/blobs";
import type { Committee, Election, Trustee } from "../election";
import type { Clock } from "./clock";
import { requireCurrentValue } from "./counter";
import { Review } from "./review";
import { requireDimensions, requireReplica, type TrusteeEntry } from "./trustee-entry";

const PROOF_RECORD_BYTE_COUNT = 130;
const MAXIMUM_ATTEMPT_WITH_FLOOR = 2;
const MAXIMUM_ATTEMPT = 100;
const MAXIMUM_LEASE_DOUBLING_COUNT = 4;
const SHUFFLE_STATUSES = {
  undecided: "under review",
  accepted: "accepted",
  rejected: "excluded",
} as const;
const READY_REJECTION_CODES: Record<string, string> = {
  excluded: "unauthorized",
  "out of attempts": "limit_reached",
};

/** Commitments, leases, shuffles and the seal. */
export class Cascade {
  readonly commitments = new Map<Trustee, Review<"commitment">>();
  /** In log order. */
  readonly shuffles = new Map<Trustee, Review<"shuffle">>();
  /** Each trustee's latest. */
  readonly readyEntries = new Map<Trustee, TrusteeEntry<"ready">>();
  /** Absent until the cascade starts. */
  currentListHash?: string;
  isSealed = false;
  private ballotCount = 0;
  private graceMs: number;
  private lease?: { holder: Trustee; expiryUptime: number };
  private readonly expiredLeaseCounts = new Map<Trustee, number>();
  private readonly queue: Set<Trustee>;

  constructor(
    private readonly election: Election,
    private readonly clock: Clock,
  ) {
    const { mixer, replica } = election.committees;
    this.queue = new Set([...mixer.members, ...replica.members]);
    this.graceMs = election.manifest.timeouts.grace_ms;
  }

  startMixing(inputList: Uint8Array): void {
    this.currentListHash = computeBlobId(inputList, POINT_BYTE_COUNT);
    this.ballotCount = inputList.length / (2 * POINT_BYTE_COUNT);
  }

  applyCommitment(entry: TrusteeEntry<"commitment">): void {
    const rollSize = this.election.manifest.roll.size;
    requireCheck(
      !this.commitments.has(entry.author),
      "duplicate",
      `${entry.author.name} has a commitment`,
    );
    this.requireUnsealed();
    requireDimensions("commitment", entry.commitment, POINT_BYTE_COUNT, rollSize);
    requireDimensions("proof", entry.proofRecords, PROOF_RECORD_BYTE_COUNT, rollSize);
    this.commitments.set(entry.author, new Review(entry, this.election.weakQuorumSize));
  }

  applyReady(entry: TrusteeEntry<"ready">): void {
    const { author, keepList } = entry;
    requireCheck(this.currentListHash, "premature", "polls have not closed");
    this.requireUnsealed();
    const status = this.getStatus(author);
    requireCheck(
      status === "absent",
      READY_REJECTION_CODES[status] ?? "duplicate",
      `${author.name} is ${status}, expected absent`,
    );
    requireCheck(
      this.commitments.get(author)?.decision === "accepted",
      "premature",
      `${author.name} has no accepted commitment`,
    );
    requireCurrentValue("attempt", entry.attempt, this.getAttempt(author));
    requireDimensions("keep list", keepList, 1, Math.ceil(this.election.manifest.roll.size / 8));
    const expectedId = (this.readyEntries.get(author) ?? entry).keepList.id;
    requireCheck(
      keepList.id === expectedId,
      "invalid_content",
      `the keep list is ${keepList.id}, expected ${expectedId}`,
    );
    this.readyEntries.set(author, entry);
  }

  applyShuffle(entry: TrusteeEntry<"shuffle">): void {
    const { author, inputHash } = entry;
    requireCheck(!this.shuffles.has(author), "duplicate", `${author.name} has a shuffle`);
    this.requireUnsealed();
    requireCurrentValue("attempt", entry.attempt, this.getAttempt(author));
    requireCheck(this.lease?.holder === author, "premature", `${author.name} holds no lease`);
    requireCheck(
      inputHash === this.currentListHash,
      "invalid_content",
      `the input hash is ${inputHash}, expected ${this.currentListHash}`,
    );
    requireDimensions("output", entry.output, POINT_BYTE_COUNT, 2 * this.ballotCount);
    requireDimensions("reply", entry.reply, SCALAR_FIELD.BYTES, this.ballotCount);
    this.shuffles.set(author, new Review(entry, this.election.weakQuorumSize));
    this.lease = undefined;
  }

  applyVerdict(verdict: TrusteeEntry<"verdict">): void {
    requireReplica(verdict);
    const { subject, subjectAuthor, subjectHash } = verdict;
    const review = this[`${subject}s`].get(subjectAuthor);
    requireCheck(review, "premature", `${subjectAuthor.name} has no ${subject}`);
    const { entry } = review;
    requireCheck(
      subjectHash === entry.entryHash,
      "invalid_content",
      `the judged entry is ${subjectHash}, expected ${entry.entryHash}`,
    );
    review.applyVerdict(verdict);
    if (entry.type === "shuffle" && review.decision === "accepted")
      this.currentListHash = entry.output.id;
  }

  applyTick(addedUptime: number): void {
    if (!this.isActive()) return;
    if (!this.lease) {
      this.graceMs = Math.max(0, this.graceMs - addedUptime);
    } else if (this.clock.uptime >= this.lease.expiryUptime) {
      const { holder } = this.lease;
      this.expiredLeaseCounts.set(holder, this.getAttempt(holder));
      this.queue.delete(holder);
      this.queue.add(holder);
      this.lease = undefined;
    }
  }

  /** Runs after each entry: seals the current list or grants a lease, if the rules allow either. */
  advanceSchedule(): void {
    if (!this.isActive() || this.lease) return;
    const { mixer, replica } = this.election.committees;
    const remainingMixers = mixer.members.filter((member) => this.getStatus(member) !== "accepted");
    const dispensableCount = remainingMixers.filter((member) => this.isDispensable(member)).length;
    this.isSealed =
      remainingMixers.length === 0 ||
      (this.hasFloor(mixer) &&
        this.hasFloor(replica) &&
        dispensableCount === remainingMixers.length);
    if (this.isSealed) return;
    const needsReplica = dispensableCount > 0 && !this.hasFloor(replica);
    const holder =
      this.findReadyMember(mixer) ?? (needsReplica ? this.findReadyMember(replica) : undefined);
    if (holder)
      this.lease = { holder, expiryUptime: this.clock.uptime + this.computeLeaseMs(holder) };
  }

  /** Whether the cascade has started, is not sealed, and has no shuffle under review. */
  private isActive(): boolean {
    return (
      this.currentListHash !== undefined &&
      !this.isSealed &&
      [...this.shuffles.values()].every((review) => review.decision !== "undecided")
    );
  }

  private requireUnsealed(): void {
    requireCheck(!this.isSealed, "obsolete", "the cascade is sealed");
  }

  private getAttempt(trustee: Trustee): number {
    return 1 + (this.expiredLeaseCounts.get(trustee) ?? 0);
  }

  private hasFloor({ members, shuffleFloor }: Committee): boolean {
    return (
      members.filter((member) => this.shuffles.get(member)?.decision === "accepted").length >=
      shuffleFloor
    );
  }

  private getStatus(trustee: Trustee) {
    const shuffle = this.shuffles.get(trustee);
    if (shuffle) return SHUFFLE_STATUSES[shuffle.decision];
    if (this.commitments.get(trustee)?.decision === "rejected") return "excluded";
    if (this.lease?.holder === trustee) return "leased";
    const attempt = this.getAttempt(trustee);
    if (
      attempt > MAXIMUM_ATTEMPT ||
      (attempt > MAXIMUM_ATTEMPT_WITH_FLOOR && this.hasFloor(trustee.committee))
    ) {
      return "out of attempts";
    }
    return this.readyEntries.get(trustee)?.attempt === attempt ? "ready" : "absent";
  }

  private isDispensable(mixer: Trustee): boolean {
    const status = this.getStatus(mixer);
    return (
      status === "excluded" ||
      status === "out of attempts" ||
      (status === "absent" && this.graceMs === 0)
    );
  }

  private findReadyMember(committee: Committee): Trustee | undefined {
    return [...this.queue].find(
      (trustee) => trustee.committee === committee && this.getStatus(trustee) === "ready",
    );
  }

  private computeLeaseMs(holder: Trustee): number {
    const { timeouts } = this.election.manifest;
    const baseMs =
      timeouts.lease_base_ms +
      Math.ceil((this.ballotCount * timeouts.lease_microseconds_per_ballot) / 1000) +
      this.election.rules.leaseMarginMs;
    return baseMs * 2 ** Math.min(this.getAttempt(holder) - 1, MAXIMUM_LEASE_DOUBLING_COUNT);
  }
}
