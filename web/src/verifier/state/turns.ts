import type { Election, Trustee } from "../election";

const MAXIMUM_LEASE_DOUBLING_COUNT = 4;

/** The cascade's queue, each trustee's turn, and the clocks in which manifest versions differ. */
export class Turns {
  readonly queue: Set<Trustee>;
  /** Whether ticks expire leases, absent mixers share one grace, and there are no waivers. */
  readonly isVersion1: boolean;
  private uptimeSinceCloseMs = 0;
  private idleMs = 0;
  /** The values of `uptimeSinceCloseMs` at which each trustee's leases expired. */
  private readonly expiryTimes = new Map<Trustee, number[]>();
  /** Fixed by each trustee's first Ready. */
  private readonly waivers = new Map<Trustee, boolean>();

  constructor(private readonly election: Election) {
    const { mixer, replica } = election.committees;
    this.queue = new Set([...mixer.members, ...replica.members]);
    this.isVersion1 = !election.manifest.rules;
  }

  addUptime(addedMs: number, isIdle: boolean): void {
    this.uptimeSinceCloseMs += addedMs;
    if (isIdle) this.idleMs += addedMs;
  }

  recordFirstReady(trustee: Trustee, hasWaiver: boolean): void {
    this.waivers.set(trustee, hasWaiver || this.isLate(trustee));
    if (this.waivers.get(trustee) || this.isPastQueueWindow(trustee)) this.moveToBack(trustee);
  }

  recordExpiry(holder: Trustee): void {
    this.expiryTimes.set(holder, [
      ...(this.expiryTimes.get(holder) ?? []),
      this.uptimeSinceCloseMs,
    ]);
    this.moveToBack(holder);
  }

  getAttempt(trustee: Trustee): number {
    return 1 + (this.expiryTimes.get(trustee)?.length ?? 0);
  }

  getTurn(trustee: Trustee): number {
    return this.getAttempt(trustee) + Number(this.waivers.get(trustee) ?? this.isLate(trustee));
  }

  mayWaive(trustee: Trustee): boolean {
    return !this.isVersion1 && trustee.committee.role === "mixer";
  }

  hasGrace(trustee: Trustee): boolean {
    const startMs = this.expiryTimes.get(trustee)?.at(-1) ?? 0;
    const usedMs = this.isVersion1 ? this.idleMs : this.uptimeSinceCloseMs - startMs;
    return usedMs < this.election.manifest.timeouts.grace_ms;
  }

  isPastDeadline(): boolean {
    return (
      this.uptimeSinceCloseMs > (this.election.manifest.rules?.cascade.deadline_ms ?? Infinity)
    );
  }

  /** Returns the uptime after which a tick expires a new lease of `holder`. */
  computeTickExpiryMs(holder: Trustee, ballotCount: number): number {
    if (!this.isVersion1) return Infinity;
    const { timeouts } = this.election.manifest;
    const baseMs =
      timeouts.lease_base_ms +
      Math.ceil((ballotCount * timeouts.lease_microseconds_per_ballot) / 1000) +
      this.election.weakQuorumSize * timeouts.censorship_timeout_ms +
      timeouts.clock_skew_ms;
    return baseMs * 2 ** Math.min(this.getAttempt(holder) - 1, MAXIMUM_LEASE_DOUBLING_COUNT);
  }

  private isPastQueueWindow(trustee: Trustee): boolean {
    const { format_version, timeouts } = this.election.manifest;
    return (
      format_version >= 4 &&
      trustee.committee.role === "mixer" &&
      this.uptimeSinceCloseMs > timeouts.censorship_timeout_ms
    );
  }

  private isLate(trustee: Trustee): boolean {
    return (
      this.mayWaive(trustee) && this.uptimeSinceCloseMs > this.election.manifest.timeouts.grace_ms
    );
  }

  moveToBack(trustee: Trustee): void {
    this.queue.delete(trustee);
    this.queue.add(trustee);
  }
}
