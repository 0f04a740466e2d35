import { requireCheck } from "../../protocol/encoding";
import { type Committee, type Election, hasCommitments, type Trustee } from "../election";
import type { Clock } from "./clock";
import { requireCurrentValue } from "./counter";
import { Review } from "./review";
import {
  requireShuffleFormat,
  verifyCommitmentContent,
  verifyReadyContent,
  verifyShuffleContent,
} from "./shuffle-format";
import { requireReplica, type TrusteeEntry } from "./trustee-entry";
import { Turns } from "./turns";

const LAST_REGULAR_TURN = 2;
const MAXIMUM_ATTEMPT = 100;
const MAXIMUM_UNDECIDED_COUNT = 4;
const SHUFFLE_STATUSES = {
  undecided: "under review",
  accepted: "accepted",
  rejected: "excluded",
} as const;

/** Commitments, leases, shuffles and the seal. */
export class Cascade {
  readonly commitments = new Map<Trustee, Review<"commitment">>();
  /** In log order, without the voided ones. */
  readonly shuffles = new Map<Trustee, Review<"shuffle">>();
  readonly voidedShuffles: TrusteeEntry<"shuffle">[] = [];
  readonly voidedReviews: Review<"shuffle">[] = [];
  /** Each trustee's latest. */
  readonly readyEntries = new Map<Trustee, TrusteeEntry<"ready">>();
  /** Absent until the cascade starts. */
  currentListHash?: string;
  isSealed = false;
  private ballotCount = 0;
  private lease?: { holder: Trustee; expiryUptime: number; overdueAuthors: Set<Trustee> };
  /** By lease number. */
  private readonly holders: Trustee[] = [];
  private readonly undecidedShuffles: Review<"shuffle">[] = [];
  private readonly turns: Turns;

  constructor(
    private readonly election: Election,
    private readonly clock: Clock,
  ) {
    this.turns = new Turns(election);
  }

  startMixing(inputHash: string, ballotCount: number): void {
    this.currentListHash = inputHash;
    this.ballotCount = ballotCount;
  }

  applyCommitment(entry: TrusteeEntry<"commitment">, closingTime: number): void {
    requireShuffleFormat(this.election, entry);
    requireCheck(
      !this.commitments.has(entry.author),
      "duplicate",
      `${entry.author.name} has a commitment`,
    );
    this.requireUnsealed();
    requireCheck(
      this.admitsCommitments(entry.author.committee, closingTime),
      "premature",
      "commitments have ended",
    );
    verifyCommitmentContent(this.election, entry);
    this.commitments.set(entry.author, new Review(entry, this.election.weakQuorumSize));
  }

  applyReady(entry: TrusteeEntry<"ready">): void {
    const { author } = entry;
    requireShuffleFormat(this.election, entry);
    requireCheck(this.currentListHash, "premature", "polls have not closed");
    this.requireUnsealed();
    const status = this.getStatus(author);
    requireCheck(
      status === "absent",
      this.getReadyRejectionCode(entry),
      `${author.name} is ${status}, expected absent`,
    );
    requireCheck(
      !hasCommitments(this.election) || this.commitments.get(author)?.decision === "accepted",
      "premature",
      `${author.name} has no accepted commitment`,
    );
    requireCurrentValue("attempt", entry.attempt, this.turns.getAttempt(author));
    verifyReadyContent(this.election, entry, this.readyEntries.get(author));
    requireCheck(
      !entry.hasWaiver || (entry.attempt === 1 && this.turns.mayWaive(author)),
      "invalid_content",
      `${author.name} cannot post a waiver for attempt ${entry.attempt}`,
    );
    if (entry.attempt === 1) this.turns.recordFirstReady(author, entry.hasWaiver);
    this.readyEntries.set(author, entry);
  }

  applyShuffle(entry: TrusteeEntry<"shuffle">): void {
    const { author, inputHash } = entry;
    requireShuffleFormat(this.election, entry);
    const isRepeatable = this.isVoidable(author) && entry.attempt >= this.getLeaseAttempt(author);
    requireCheck(
      !this.shuffles.has(author),
      isRepeatable ? "premature" : "duplicate",
      `${author.name} has a shuffle`,
    );
    this.requireUnsealed();
    requireCurrentValue("attempt", entry.attempt, this.getLeaseAttempt(author));
    requireCheck(this.lease?.holder === author, "premature", `${author.name} holds no lease`);
    const leasedHash = this.undecidedShuffles.at(-1)?.entry.output.id ?? this.currentListHash;
    requireCheck(
      inputHash === leasedHash,
      "invalid_content",
      `the input hash is ${inputHash}, expected ${leasedHash}`,
    );
    const voidedEntry = this.voidedShuffles.find(
      (voided) => voided.author === author && voided.inputHash === inputHash,
    );
    verifyShuffleContent(this.election, this.ballotCount, entry, voidedEntry);
    const review = new Review(entry, this.election.weakQuorumSize);
    this.shuffles.set(author, review);
    this.undecidedShuffles.push(review);
    this.lease = undefined;
  }

  applyVerdict(verdict: TrusteeEntry<"verdict">): void {
    requireReplica(verdict);
    const { subject, subjectAuthor, subjectHash } = verdict;
    requireCheck(
      this.voidedShuffles.every(({ entryHash }) => entryHash !== subjectHash),
      "obsolete",
      `shuffle ${subjectHash} is voided`,
    );
    const review = this[`${subject}s`].get(subjectAuthor);
    requireCheck(review, "premature", `${subjectAuthor.name} has no ${subject}`);
    const { entry } = review;
    requireCheck(
      subjectHash === entry.entryHash,
      subject === "shuffle" && this.isVoidable(subjectAuthor) ? "premature" : "invalid_content",
      `the judged entry is ${subjectHash}, expected ${entry.entryHash}`,
    );
    review.applyVerdict(verdict);
    if (subject === "shuffle") this.decideShuffles();
    else review.decision = review.majority ?? "undecided";
  }

  applyOverdue(entry: TrusteeEntry<"overdue">): void {
    const { author, leaseNumber } = entry;
    requireReplica(entry);
    requireCheck(!this.turns.isVersion1, "unauthorized", "version 1 has no Overdue entries");
    requireCheck(
      leaseNumber < this.holders.length,
      "premature",
      `lease ${leaseNumber} is not granted`,
    );
    requireCheck(
      this.lease && leaseNumber === this.holders.length - 1,
      "obsolete",
      `lease ${leaseNumber} has ended`,
    );
    const { overdueAuthors, holder } = this.lease;
    requireCheck(
      !overdueAuthors.has(author),
      "duplicate",
      `${author.name} has an Overdue entry for lease ${leaseNumber}`,
    );
    overdueAuthors.add(author);
    if (overdueAuthors.size >= this.election.quorumSize) this.expireLease(holder);
  }

  applyTick(addedUptime: number): void {
    this.turns.addUptime(addedUptime, this.undecidedShuffles.length === 0 && !this.lease);
    if (this.lease && this.clock.uptime >= this.lease.expiryUptime)
      this.expireLease(this.lease.holder);
  }

  /** Runs after each entry: seals the current list or grants a lease, if the rules allow either. */
  advanceSchedule(): void {
    if (!this.isActive() || this.lease) return;
    const { mixer, replica } = this.election.committees;
    const remainingMixers = mixer.members.filter((member) => !this.isInChain(member));
    const dispensableCount = remainingMixers.filter((member) => this.isDispensable(member)).length;
    const isComplete =
      remainingMixers.length === 0 ||
      (this.hasFloor(mixer) &&
        this.hasFloor(replica) &&
        dispensableCount === remainingMixers.length);
    this.isSealed = isComplete && this.undecidedShuffles.length === 0;
    if (isComplete) return;
    const requiredCount = this.turns.isVersion1 ? 1 : remainingMixers.length;
    const needsReplica = dispensableCount >= requiredCount && !this.hasFloor(replica);
    const holder =
      this.findReadyMember(mixer) ?? (needsReplica ? this.findReadyMember(replica) : undefined);
    if (!holder) return;
    const expiryUptime =
      this.clock.uptime + this.turns.computeTickExpiryMs(holder, this.ballotCount);
    this.lease = { holder, expiryUptime, overdueAuthors: new Set() };
    this.holders.push(holder);
  }

  /** For an author that is not absent. The code is permanent only if no later log admits the entry. */
  private getReadyRejectionCode({ author, attempt }: TrusteeEntry<"ready">): string {
    const status = this.getStatus(author);
    if (status === "excluded") return "unauthorized";
    if (status === "out of attempts") {
      const { members, shuffleFloor } = author.committee;
      const acceptedCount = members.filter(
        (member) => this.getStatus(member) === "accepted",
      ).length;
      return attempt > MAXIMUM_ATTEMPT || acceptedCount >= shuffleFloor
        ? "limit_reached"
        : "premature";
    }
    const mayGetLease = !this.shuffles.has(author) || this.isVoidable(author);
    return mayGetLease && attempt > this.turns.getAttempt(author) ? "premature" : "duplicate";
  }

  /** Tells whether the trustee's shuffle follows an undecided one. */
  private isVoidable(trustee: Trustee): boolean {
    return this.undecidedShuffles.slice(1).some(({ entry }) => entry.author === trustee);
  }

  private decideShuffles(): void {
    while (this.undecidedShuffles[0]?.majority) {
      const review = this.undecidedShuffles.shift()!;
      review.decision = review.majority!;
      if (review.decision === "accepted") this.currentListHash = review.entry.output.id;
      else this.voidLaterSteps();
    }
  }

  private voidLaterSteps(): void {
    this.voidedReviews.push(...this.undecidedShuffles);
    for (const { entry } of this.undecidedShuffles.splice(0)) {
      this.shuffles.delete(entry.author);
      this.voidedShuffles.push(entry);
      this.turns.moveToBack(entry.author);
    }
    if (this.lease) this.turns.moveToBack(this.lease.holder);
    this.lease = undefined;
  }

  /** Returns the attempt of the trustee's live or next lease. */
  private getLeaseAttempt(trustee: Trustee): number {
    const leaseCount = this.holders.filter((holder) => holder === trustee).length;
    return this.lease?.holder === trustee ? leaseCount : leaseCount + 1;
  }

  private isInChain(trustee: Trustee): boolean {
    return (this.shuffles.get(trustee)?.decision ?? "rejected") !== "rejected";
  }

  private expireLease(holder: Trustee): void {
    this.turns.recordExpiry(holder);
    this.lease = undefined;
  }

  private admitsCommitments({ members, shuffleFloor }: Committee, closingTime: number): boolean {
    const leadMs = this.election.manifest.rules?.cascade.commitment_lead_ms ?? 0;
    if (leadMs === 0 || this.clock.time < closingTime - leadMs) return true;
    const usableMembers = members.filter(
      (member) =>
        this.commitments.get(member)?.decision === "accepted" &&
        !this.isDispensable(member) &&
        (this.shuffles.has(member) || this.turns.getTurn(member) <= LAST_REGULAR_TURN),
    );
    return usableMembers.length < shuffleFloor;
  }

  /** Whether the cascade has started, is not sealed, and is below its limit of undecided shuffles. */
  private isActive(): boolean {
    return (
      this.currentListHash !== undefined &&
      !this.isSealed &&
      this.undecidedShuffles.length < (this.turns.isVersion1 ? 1 : MAXIMUM_UNDECIDED_COUNT)
    );
  }

  private requireUnsealed(): void {
    requireCheck(!this.isSealed, "obsolete", "the cascade is sealed");
  }

  private hasFloor({ members, shuffleFloor }: Committee): boolean {
    return members.filter((member) => this.isInChain(member)).length >= shuffleFloor;
  }

  private getStatus(trustee: Trustee) {
    const shuffle = this.shuffles.get(trustee);
    if (shuffle) return SHUFFLE_STATUSES[shuffle.decision];
    if (this.commitments.get(trustee)?.decision === "rejected") return "excluded";
    if (this.lease?.holder === trustee) return "leased";
    const attempt = this.turns.getAttempt(trustee);
    const lastTurn =
      trustee.committee.role === "mixer" && this.turns.isPastDeadline() ? 1 : LAST_REGULAR_TURN;
    if (
      attempt > MAXIMUM_ATTEMPT ||
      (this.turns.getTurn(trustee) > lastTurn && this.hasFloor(trustee.committee))
    ) {
      return "out of attempts";
    }
    return this.readyEntries.get(trustee)?.attempt === attempt ? "ready" : "absent";
  }

  private isDispensable(trustee: Trustee): boolean {
    const status = this.getStatus(trustee);
    return (
      status === "excluded" ||
      status === "out of attempts" ||
      (status === "absent" && !this.turns.hasGrace(trustee))
    );
  }

  private findReadyMember(committee: Committee): Trustee | undefined {
    const readyMembers = [...this.turns.queue].filter(
      (trustee) => trustee.committee === committee && this.getStatus(trustee) === "ready",
    );
    return readyMembers.find((member) => this.turns.getTurn(member) === 1) ?? readyMembers[0];
  }
}
