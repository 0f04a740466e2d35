import {
  computeHash,
  encodeLabel,
  encodeString,
  encodeUint,
  hex,
  requireCheck,
} from "../../protocol/encoding";
import type { Point } from "../../protocol/group";
import type { Committee, Election } from "../election";
import { runAsCheck } from "../failure";
import { sumPoints } from "../math/multiplication";
import { type Deal, verifyComplaint, verifyDeal } from "../proofs/key-generation";
import { parseEpochMs } from "../time";
import type { Clock } from "./clock";
import { requireCurrentValue } from "./counter";
import type { TrusteeEntry } from "./trustee-entry";

/** The key ceremony of one committee. Its collections are keyed by member index. */
export class Ceremony {
  step: "dealing" | "confirming" | "confirmed" = "dealing";
  /** Each deal that complaints have proved invalid, with the complainers. */
  readonly invalidDeals = new Map<TrusteeEntry<"deal">, Set<number>>();
  private round = 0;
  private deadline?: number;
  private readonly loggedDeals = new Map<number, TrusteeEntry<"deal">>();
  private readonly dealerSet = new Map<number, Deal>();
  private readonly confirmers = new Set<number>();

  constructor(
    private readonly election: Election,
    private readonly committee: Committee,
    private readonly clock: Clock,
  ) {}

  applyDeal(entry: TrusteeEntry<"deal">): void {
    const { author, deal } = entry;
    runAsCheck("invalid_proof", () => verifyDeal(this.election.id, author, deal));
    requireCheck(
      !this.loggedDeals.has(author.index),
      "duplicate",
      `${author.name} has already dealt`,
    );
    requireCheck(
      this.step !== "confirmed",
      this.isFinal() ? "obsolete" : "premature",
      "the ceremony is confirmed",
    );
    this.loggedDeals.set(author.index, entry);
    this.dealerSet.set(author.index, deal);
    if (this.step === "confirming") this.startStep("confirming");
    this.updateStep();
  }

  applyComplaint({ author, complaint }: TrusteeEntry<"complaint">): void {
    const { dealerIndex } = complaint;
    const deal = this.dealerSet.get(dealerIndex);
    requireCheck(
      deal,
      this.loggedDeals.has(dealerIndex) ? "obsolete" : "premature",
      `${this.committee.role} ${dealerIndex} is not in the dealer set`,
    );
    const dealEntry = this.loggedDeals.get(dealerIndex)!;
    const complainers = this.invalidDeals.get(dealEntry) ?? new Set();
    requireCheck(
      !complainers.has(author.index),
      "duplicate",
      `${author.name} has already complained about dealer ${dealerIndex}`,
    );
    runAsCheck("invalid_proof", () => verifyComplaint(this.election.id, author, complaint, deal));
    this.invalidDeals.set(dealEntry, complainers.add(author.index));
    if (this.isFinal()) return;
    this.dealerSet.delete(dealerIndex);
    if (this.dealerSet.size < this.committee.ceremonyFloor) this.startStep("dealing");
    else if (this.step !== "dealing") this.startStep("confirming");
  }

  applyConfirmation({ author, round, dealerSetHash }: TrusteeEntry<"confirmation">): void {
    requireCurrentValue("round", round, this.round);
    requireCheck(this.step === "confirming", "obsolete", `round ${round} has ended`);
    requireCheck(
      this.dealerSet.has(author.index),
      "unauthorized",
      `${author.name} is not in the dealer set`,
    );
    requireCheck(
      !this.confirmers.has(author.index),
      "duplicate",
      `${author.name} has already confirmed round ${round}`,
    );
    const expectedHash = this.computeDealerSetHash();
    requireCheck(
      dealerSetHash === expectedHash,
      "invalid_content",
      `the dealer set hash is ${dealerSetHash}, expected ${expectedHash}`,
    );
    this.confirmers.add(author.index);
    this.updateStep();
  }

  applyTick(): void {
    if (this.deadline === undefined || this.clock.uptime < this.deadline) return;
    if (this.clock.time >= parseEpochMs(this.election.rules.keyDeadline)) this.endStep();
  }

  /** Returns the coefficient commitments `C_k` of the sum of the dealer set's polynomials. */
  sumCommitments(): Point[] {
    const deals = [...this.dealerSet.values()];
    return Array.from({ length: this.committee.threshold }, (_, degree) =>
      sumPoints(deals.map((deal) => deal.commitments[degree]!)),
    );
  }

  computeDealerSetHash(): string {
    const elements = [...this.dealerSet]
      .sort(([a], [b]) => a - b)
      .flatMap(([index, deal]) => [encodeUint(index, 2), deal.bytes]);
    return hex.encode(
      computeHash(
        encodeLabel("dealer-set"),
        this.election.id,
        encodeString(this.committee.role),
        encodeUint(this.dealerSet.size, 4),
        ...elements,
      ),
    );
  }

  private isFinal(): boolean {
    return this.step === "confirmed" && this.election.rules.isConfirmedKeyFinal;
  }

  /** Once the step has its floor, ends it or sets its deadline. */
  private updateStep(): void {
    const isDealing = this.step === "dealing";
    if ((isDealing ? this.dealerSet : this.confirmers).size < this.committee.ceremonyFloor) return;
    const isComplete = isDealing
      ? this.loggedDeals.size === this.committee.members.length
      : this.confirmers.size === this.dealerSet.size;
    if (isComplete) this.endStep();
    else this.deadline ??= this.clock.uptime + this.election.manifest.timeouts.ceremony_timeout_ms;
  }

  private endStep(): void {
    this.startStep(this.step === "dealing" ? "confirming" : "confirmed");
  }

  private startStep(step: Ceremony["step"]): void {
    this.step = step;
    this.deadline = undefined;
    this.confirmers.clear();
    if (step === "confirming") this.round++;
  }
}
