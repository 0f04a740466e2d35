/** The states and events of the voter's state machine. reducer.ts has the transitions. */
import type { ReceiptCheck } from "../../client/receipt-check";
import type { Ballot, BallotDraft } from "../../protocol/ballot";
import type { Credential } from "../../protocol/credential";
import type { Point } from "../../protocol/group";
import type { Receipt } from "../../protocol/receipt";
import type { CredentialsContent, Revocation } from "../../protocol/statement";
import type { Problem } from "../problem";

export const IDLE_TIMEOUT_MS = 10 * 60_000;
/** A cast that takes longer is shown as unconfirmed, and its ballot may already be replaced. */
export const UNCONFIRMED_DELAY_MS = 6000;

export type Stage = CredentialsContent["stage"];

export interface CodeForm {
  voterNumber: string;
  codes: string[];
}

/** What building a ballot takes. */
export interface VotingKeys {
  credential: Credential;
  electionKey: Point;
  replacedHash?: Uint8Array;
}

/** What f + 1 replicas state about a credential. `keys` is present if it can cast a ballot now. */
export interface VoterRecord {
  rollIndex: number;
  stage: Stage;
  keys?: VotingKeys;
  current?: { receipt: Receipt; check: ReceiptCheck };
  revoked?: { receipt: Receipt; revocation: Revocation };
}

export interface CodesStep extends CodeForm {
  name: "codes";
  isSubmitted?: boolean;
  problem?: Problem;
}

/** The question at `index`, or the review if `index` is the question count. */
export interface BallotStep {
  name: "ballot";
  keys: VotingKeys;
  answers: number[];
  index: number;
  /** Exists only on the review. An opened draft is never signed. */
  draft?: BallotDraft & { use?: "opened" | "cast" };
  /** The answers of the last review, to which an unconfirmed change returns. */
  reviewedAnswers?: number[];
  wasTested?: boolean;
}

export interface SendingStep {
  name: "sending";
  ballot: Ballot;
  /** Absent if the ballot comes from storage. */
  signingTimeMs?: number;
  isRevote?: boolean;
}

/** The page claims nothing about `receipt` while `check` is absent. */
export interface ReceiptStep {
  name: "receipt";
  receipt: Receipt;
  source: "cast" | "lookup";
  check?: ReceiptCheck;
  /** Why the last check failed. */
  problem?: Problem;
  keys?: VotingKeys;
  isRevote?: boolean;
}

export type Step =
  | CodesStep
  | BallotStep
  | SendingStep
  | ReceiptStep
  | { name: "noBallot"; stage: Stage }
  | { name: "revoked"; receipt: Receipt; revocation: Revocation }
  | { name: "refused"; code: string }
  | { name: "stopped"; ballot: Ballot };

/** Why the page has returned to the empty form, and what became of the ballot. */
export interface ExitNotice {
  cause: "idle" | "reload" | "otherTab" | "left";
  ballot?: "notCast" | "cast";
}

export interface VoterState {
  questionCount: number;
  step: Step;
  notice?: ExitNotice;
  /** The signed ballots, of any voter on this device, that have no outcome yet. */
  pendingBallots: Ballot[];
  /** A pending ballot got its outcome while its voter was not signed in. */
  hasUnreadOutcome?: boolean;
  /** Absent if there has been no input since the tab was cleared. */
  idleDeadlineMs?: number;
  /** Increases whenever the tab is cleared, so that the other sections discard their input too. */
  clearCount: number;
}

export type VoterEvent =
  // The voter's actions.
  | { type: "input" | "submit" | "revote" | "challenge" | "reencrypt" | "cast" }
  | { type: "stop" | "finish" | "leave" }
  | { type: "openLetter"; form: CodeForm; arrivalTimeMs?: number }
  | { type: "editVoterNumber"; text: string }
  | { type: "editCode"; index: number; text: string }
  | { type: "answer"; answer: number }
  | { type: "navigate"; index: number; discardsChange?: boolean }
  // The device.
  | { type: "tick" | "resume" | "otherTabChanged" }
  | { type: "pendingChanged"; ballots: Ballot[] }
  // The results of tasks.
  | { type: "identified"; record: VoterRecord }
  | { type: "encrypted"; draft: BallotDraft }
  | { type: "signed"; ballot: Ballot }
  | { type: "saved"; ballot: Ballot; receipt: Receipt }
  | { type: "refused"; ballot: Ballot; code: string }
  | { type: "checked"; check: ReceiptCheck }
  | { type: "failed"; problem: Problem };

export const EMPTY_FORM: CodesStep = { name: "codes", voterNumber: "", codes: [] };

export function hasVoterData(step: Step): boolean {
  return step.name !== "codes" || step.voterNumber !== "" || step.codes.some(Boolean);
}

export function isUnconfirmed({ signingTimeMs }: SendingStep, nowMs: number): boolean {
  return signingTimeMs === undefined || Math.abs(nowMs - signingTimeMs) >= UNCONFIRMED_DELAY_MS;
}
