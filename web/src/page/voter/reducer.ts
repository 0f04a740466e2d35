/** Every transition of the voter's state, as a pure function. An inapplicable event changes nothing. */
import type { Ballot } from "../../protocol/ballot";
import { equalBytes } from "../../protocol/encoding";
import {
  type BallotStep,
  type CodesStep,
  EMPTY_FORM,
  type ExitNotice,
  hasVoterData,
  IDLE_TIMEOUT_MS,
  isUnconfirmed,
  type ReceiptStep,
  type SendingStep,
  type Step,
  type VoterEvent,
  type VoterState,
  type VotingKeys,
} from "./state";

/** A clock that is set back by more than this ends the session, instead of extending it. */
const CLOCK_TOLERANCE_MS = 60_000;

export function reduceVoterState(
  previous: VoterState,
  event: VoterEvent,
  nowMs: number,
): VoterState {
  // Timers pause while a device sleeps, so the deadline precedes every event.
  const state = isExpired(previous, nowMs) ? clearState(previous, "idle") : previous;
  const idleDeadlineMs = nowMs + IDLE_TIMEOUT_MS;
  switch (event.type) {
    case "input":
      return { ...state, idleDeadlineMs };
    case "finish":
      return { ...clearState(state), hasUnreadOutcome: false };
    case "leave":
      return clearState(state, "left");
    case "otherTabChanged":
      return clearState(state, "otherTab");
    case "openLetter":
      return {
        ...clearState(state),
        step: { name: "codes", ...event.form },
        idleDeadlineMs: (event.arrivalTimeMs ?? nowMs) + IDLE_TIMEOUT_MS,
      };
  }
  const step = reduceStep(state, event, nowMs);
  const next = reducePendingBallots(state, event, step);
  if (step === state.step) return next;
  return {
    ...next,
    step,
    notice: undefined,
    idleDeadlineMs: next.idleDeadlineMs ?? idleDeadlineMs,
  };
}

export function includesBallot(ballots: Ballot[], { hash }: Ballot): boolean {
  return ballots.some((other) => equalBytes(other.hash, hash));
}

/** Returns the pending ballots that the page must not attribute to its reader. */
export function listAnonymousBallots({ step, pendingBallots }: VoterState): Ballot[] {
  return step.name === "sending" ? removeBallot(pendingBallots, step.ballot) : pendingBallots;
}

/** Tells what a voter who is interrupted at `step` must learn about the ballot. */
export function getBallotProgress({ name }: Step): ExitNotice["ballot"] {
  if (name === "ballot") return "notCast";
  return name === "sending" || name === "receipt" || name === "stopped" ? "cast" : undefined;
}

function replaceElement<T>(elements: T[], index: number, element: T): T[] {
  return Object.assign([...elements], { [index]: element });
}

function removeBallot(ballots: Ballot[], { hash }: Ballot): Ballot[] {
  return ballots.filter((other) => !equalBytes(other.hash, hash));
}

function isExpired({ idleDeadlineMs }: VoterState, nowMs: number): boolean {
  if (idleDeadlineMs === undefined) return false;
  return nowMs >= idleDeadlineMs || idleDeadlineMs - nowMs > IDLE_TIMEOUT_MS + CLOCK_TOLERANCE_MS;
}

function clearState(state: VoterState, cause?: ExitNotice["cause"]): VoterState {
  const { step } = state;
  return {
    ...state,
    step: EMPTY_FORM,
    notice: cause && hasVoterData(step) ? { cause, ballot: getBallotProgress(step) } : undefined,
    idleDeadlineMs: undefined,
    clearCount: state.clearCount + 1,
  };
}

/** A ballot stops being pending only through its outcome or its own voter's "stop". */
function reducePendingBallots(state: VoterState, event: VoterEvent, nextStep: Step): VoterState {
  const { pendingBallots } = state;
  const replaceBallots = (ballots: Ballot[]): VoterState => ({
    ...state,
    pendingBallots: ballots,
    hasUnreadOutcome:
      state.hasUnreadOutcome ||
      listAnonymousBallots(state).some((ballot) => !includesBallot(ballots, ballot)),
  });
  if (event.type === "pendingChanged") return replaceBallots(event.ballots);
  if (event.type === "saved" || event.type === "refused")
    return replaceBallots(removeBallot(pendingBallots, event.ballot));
  if (nextStep === state.step) return state;
  if (event.type === "identified") return { ...state, hasUnreadOutcome: false };
  if (event.type === "signed") return replaceBallots([...pendingBallots, event.ballot]);
  if (nextStep.name === "stopped")
    return replaceBallots(removeBallot(pendingBallots, nextStep.ballot));
  return state;
}

function reduceStep(state: VoterState, event: VoterEvent, nowMs: number): Step {
  const { step } = state;
  switch (step.name) {
    case "codes":
      return reduceCodesStep(step, event, state.pendingBallots);
    case "ballot":
      return reduceBallotStep(step, event, state.questionCount, nowMs);
    case "sending":
      return reduceSendingStep(step, event, nowMs);
    case "receipt":
      return reduceReceiptStep(step, event);
    default:
      return step;
  }
}

/** Tells whether `event` can outdate an earlier answer about a credential. */
function isOutdating({ type }: VoterEvent): boolean {
  return ["resume", "saved", "refused", "pendingChanged"].includes(type);
}

function startBallot(keys: VotingKeys): BallotStep {
  return { name: "ballot", keys, answers: [], index: 0 };
}

function reduceCodesStep(step: CodesStep, event: VoterEvent, pendingBallots: Ballot[]): Step {
  if (event.type === "editVoterNumber")
    return { ...step, voterNumber: event.text, isSubmitted: false, problem: undefined };
  if (event.type === "editCode")
    return {
      ...step,
      codes: replaceElement(step.codes, event.index, event.text),
      isSubmitted: false,
      problem: undefined,
    };
  if (!step.isSubmitted)
    return event.type === "submit" ? { ...step, isSubmitted: true, problem: undefined } : step;
  if (event.type === "failed") return { ...step, isSubmitted: false, problem: event.problem };
  // A new step object restarts the lookup.
  if (isOutdating(event)) return { ...step };
  if (event.type !== "identified") return step;

  const { rollIndex, stage, keys, current, revoked } = event.record;
  const ballot = pendingBallots.find((pending) => pending.rollIndex === rollIndex);
  if (ballot) return { name: "sending", ballot };
  if (revoked) return { name: "revoked", ...revoked };
  if (current) return { name: "receipt", source: "lookup", ...current, keys };
  return keys ? startBallot(keys) : { name: "noBallot", stage };
}

function reduceBallotStep(
  step: BallotStep,
  event: VoterEvent,
  questionCount: number,
  nowMs: number,
): Step {
  const { keys, answers, index, draft } = step;
  if (event.type === "failed") return { ...EMPTY_FORM, problem: event.problem };
  if (draft?.use === "cast") {
    if (event.type !== "signed") return step;
    const isRevote = keys.replacedHash !== undefined;
    return { name: "sending", ballot: event.ballot, signingTimeMs: nowMs, isRevote };
  }
  switch (event.type) {
    case "answer":
      if (index === questionCount) return step;
      return { ...step, answers: replaceElement(answers, index, event.answer) };
    case "navigate": {
      const nextIndex = Math.max(0, Math.min(event.index, answers.length));
      if (nextIndex === index) return step;
      return {
        ...step,
        index: nextIndex,
        answers: (event.discardsChange && step.reviewedAnswers) || answers,
        draft: undefined,
        wasTested: step.wasTested || draft?.use === "opened",
      };
    }
    case "encrypted":
      return index === questionCount && !draft
        ? { ...step, draft: event.draft, reviewedAnswers: answers }
        : step;
    case "challenge":
      return draft && !draft.use ? { ...step, draft: { ...draft, use: "opened" } } : step;
    case "reencrypt":
      return draft?.use === "opened" ? { ...step, draft: undefined, wasTested: true } : step;
    case "cast":
      return draft && !draft.use ? { ...step, draft: { ...draft, use: "cast" } } : step;
    default:
      return step;
  }
}

function reduceSendingStep(step: SendingStep, event: VoterEvent, nowMs: number): Step {
  const { ballot, isRevote } = step;
  if (event.type === "stop") return { name: "stopped", ballot };
  if (!("ballot" in event) || !equalBytes(event.ballot.hash, ballot.hash)) return step;
  if (event.type === "refused") return { name: "refused", code: event.code };
  if (event.type !== "saved") return step;
  const check = isUnconfirmed(step, nowMs) ? undefined : ({ status: "saved" } as const);
  return { name: "receipt", source: "cast", receipt: event.receipt, check, isRevote };
}

function reduceReceiptStep(step: ReceiptStep, event: VoterEvent): Step {
  if (event.type === "checked") {
    const { check } = event;
    return {
      ...step,
      check,
      problem: undefined,
      keys: check.status === "saved" && check.stage !== "closed" ? step.keys : undefined,
    };
  }
  if (event.type === "failed") return { ...step, problem: event.problem };
  if (event.type === "revote") return step.keys && step.check ? startBallot(step.keys) : step;
  // Every status but "saved" is final.
  const isFinal = step.check !== undefined && step.check.status !== "saved";
  return isOutdating(event) && !isFinal ? { ...step, check: undefined, problem: undefined } : step;
}
