import { requireCheck } from "../../protocol/encoding";
import type { TrusteeEntry } from "./trustee-entry";

/** A commitment or a shuffle, with the replicas' verdicts on it. */
export class Review<Subject extends "commitment" | "shuffle"> {
  decision: "undecided" | "accepted" | "rejected" = "undecided";
  readonly verdicts: TrusteeEntry<"verdict">[] = [];
  /** What the first f + 1 equal verdicts say. A shuffle's decision waits for the earlier ones. */
  majority?: "accepted" | "rejected";

  constructor(
    readonly entry: TrusteeEntry<Subject>,
    private readonly decidingVerdictCount: number,
  ) {}

  applyVerdict(verdict: TrusteeEntry<"verdict">): void {
    const { author, subject, subjectAuthor } = verdict;
    const subjectName = `the ${subject} of ${subjectAuthor.name}`;
    requireCheck(
      this.verdicts.every((other) => other.author !== author),
      "duplicate",
      `${author.name} has already judged ${subjectName}`,
    );
    requireCheck(
      this.decision === "undecided",
      "obsolete",
      `${subjectName} is already ${this.decision}`,
    );
    this.verdicts.push(verdict);
    const agreeingVerdicts = this.verdicts.filter(
      (other) => !other.failedCheck === !verdict.failedCheck,
    );
    if (agreeingVerdicts.length === this.decidingVerdictCount) {
      this.majority ??= verdict.failedCheck ? "rejected" : "accepted";
    }
  }
}
