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
import {
  type Deal,
  evaluateCommitments,
  verifyComplaint,
  verifyDeal,
} from "../proofs/key-generation";
import { verifyShareEncryption } from "../proofs/verifiable-share";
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
  /** The recipients of each dealer's verifiable shares. */
  private readonly provenRecipients = new Map<number, Set<number>>();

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
    requireCheck(
      dealerIndex < this.committee.members.length,
      "invalid_content",
      `there is no ${this.committee.role} ${dealerIndex}`,
    );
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

  applyVerifiableShare({ author, share }: TrusteeEntry<"verifiableShare">): void {
    requireCheck(
      this.requiresVerifiableShares(),
      "unauthorized",
      `${author.name} cannot post a verifiable share in this election`,
    );
    requireCheck(this.step !== "confirmed", "obsolete", "the ceremony is confirmed");
    runAsCheck("invalid_proof", () => verifyShareEncryption(this.election.id, author, share));
    const deal = this.dealerSet.get(author.index);
    requireCheck(
      deal,
      this.loggedDeals.has(author.index) ? "obsolete" : "premature",
      `${author.name} is not in the dealer set`,
    );
    const recipients = this.provenRecipients.get(author.index) ?? new Set();
    requireCheck(
      !recipients.has(share.memberIndex),
      "duplicate",
      `${author.name} has a verifiable share for member ${share.memberIndex}`,
    );
    requireCheck(
      share.sharePoint.equals(evaluateCommitments(deal.commitments, share.memberIndex)),
      "invalid_content",
      `the share point of member ${share.memberIndex} contradicts the deal of ${author.name}`,
    );
    this.provenRecipients.set(author.index, recipients.add(share.memberIndex));
    if (this.step === "confirming") this.updateStep();
  }

  applyTick(): void {
    if (this.hasTimedOut()) this.endStep();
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

  private requiresVerifiableShares(): boolean {
    return this.election.rules.requiresVerifiableShares && this.committee.role === "mixer";
  }

  private hasTimedOut(): boolean {
    return (
      this.deadline !== undefined &&
      this.clock.uptime >= this.deadline &&
      this.clock.time >= parseEpochMs(this.election.rules.keyDeadline)
    );
  }

  /** Tells whether each member has confirmed, is a removed dealer, or has a verifiable share. */
  private isDealProven(dealerIndex: number): boolean {
    return this.committee.members.every(
      ({ index }) =>
        this.confirmers.has(index) ||
        (this.loggedDeals.has(index) && !this.dealerSet.has(index)) ||
        this.provenRecipients.get(dealerIndex)?.has(index),
    );
  }

  /** Once the step has its floor, ends it or sets its deadline. */
  private updateStep(): void {
    const isDealing = this.step === "dealing";
    if ((isDealing ? this.dealerSet : this.confirmers).size < this.committee.ceremonyFloor) return;
    const isComplete = isDealing
      ? this.loggedDeals.size === this.committee.members.length
      : this.confirmers.size === this.dealerSet.size;
    this.deadline ??= this.clock.uptime + this.election.manifest.timeouts.ceremony_timeout_ms;
    if (isComplete || this.hasTimedOut()) this.endStep();
  }

  /** Confirming continues until the floor of deals is proven, and then drops the others. */
  private endStep(): void {
    if (this.step === "confirming" && this.requiresVerifiableShares()) {
      const unprovenDealers = [...this.dealerSet.keys()].filter(
        (index) => !this.isDealProven(index),
      );
      if (this.dealerSet.size - unprovenDealers.length < this.committee.ceremonyFloor) return;
      for (const index of unprovenDealers) this.dealerSet.delete(index);
    }
    this.startStep(this.step === "dealing" ? "confirming" : "confirmed");
  }

  private startStep(step: Ceremony["step"]): void {
    this.step = step;
    this.deadline = undefined;
    this.confirmers.clear();
    if (step === "confirming") this.round++;
  }
}
