/** Runs the voter's state machine in one tab: it shares the state, and starts the tasks that it needs. */
import { type Ballot, decodeBallot } from "../../protocol/ballot";
import { hex } from "../../protocol/encoding";
import { convertToProblem } from "../problem";
import { accessStorage } from "../storage";
import { getBallotProgress, includesBallot, reduceVoterState } from "./reducer";
import { EMPTY_FORM, hasVoterData, type Step, type VoterEvent, type VoterState } from "./state";
import type { VoterTasks } from "./tasks";
import type { TabSnapshot, VoterStorage } from "./voter-storage";

export interface TabEnvironment {
  tasks: VoterTasks;
  storage: VoterStorage;
  questionCount: number;
  /** Any other navigation may be another person's, and restores nothing. */
  isReload: boolean;
  getTimeMs(): number;
  isVisible(): boolean;
  generateSessionId(): string;
  /** Called when this tab ends the session of all others. */
  onSessionEnd?(): void;
  onChange(state: VoterState): void;
}

export class VoterStore {
  state: VoterState;
  /** The device's session to which this tab's data belongs. */
  private sessionId?: string;
  private readonly sendersByHash = new Map<string, AbortController>();
  private isClosed = false;

  constructor(private readonly environment: TabEnvironment) {
    const { storage, questionCount, isReload } = environment;
    const snapshot = isReload ? storage.readSnapshot() : undefined;
    const step = (snapshot && accessStorage(() => this.restoreStep(snapshot))) ?? EMPTY_FORM;
    this.sessionId = snapshot?.sessionId;
    this.state = {
      questionCount,
      step,
      notice:
        snapshot && step === EMPTY_FORM
          ? { cause: "reload", ballot: snapshot.progress }
          : undefined,
      pendingBallots: storage.readPendingBallots(),
      idleDeadlineMs: step === EMPTY_FORM ? undefined : snapshot?.idleDeadlineMs,
      clearCount: 0,
    };
    this.dispatchEvent({ type: "tick" });
    if (this.state.step === step) void this.runStepTask(step);
  }

  /** Applies what other tabs have stored, and then `event`, unless it belongs to an earlier `step`. */
  readonly dispatchEvent = (event: VoterEvent, step?: Step): void => {
    if (this.isClosed) return;
    const previous = this.state;
    this.readSharedState();
    const synchronized = this.state;
    if (!step || step === synchronized.step) this.applyEvent(event);
    this.writeSharedState(synchronized, event);
    this.updateSenders();
    if (this.state !== previous) this.environment.onChange(this.state);
    if (this.state.step !== previous.step) void this.runStepTask(this.state.step);
  };

  endSession(): void {
    if (this.state.idleDeadlineMs !== undefined) this.dispatchEvent({ type: "otherTabChanged" });
  }

  closeStore(): void {
    this.isClosed = true;
    this.sendersByHash.forEach((sender) => sender.abort());
  }

  private applyEvent(event: VoterEvent): void {
    this.state = reduceVoterState(this.state, event, this.environment.getTimeMs());
  }

  private restoreStep({ entry, receipt }: TabSnapshot): Step | undefined {
    if (entry) return { name: "sending", ballot: decodeBallot(hex.decode(entry)) };
    if (!receipt) return undefined;
    const { text, source } = receipt;
    return { name: "receipt", source, receipt: this.environment.tasks.parseReceipt(text) };
  }

  /** Compares stored values instead of receiving messages, which a frozen tab would miss. */
  private readSharedState(): void {
    const { storage } = this.environment;
    this.applyEvent({ type: "tick" });
    if (this.state.idleDeadlineMs !== undefined && storage.readSessionId() !== this.sessionId)
      this.applyEvent({ type: "otherTabChanged" });
    const ballots = storage.readPendingBallots();
    const { pendingBallots } = this.state;
    const isUnchanged =
      ballots.length === pendingBallots.length &&
      ballots.every((ballot) => includesBallot(pendingBallots, ballot));
    if (!isUnchanged) this.applyEvent({ type: "pendingChanged", ballots });
  }

  private writeSharedState(previous: VoterState, { type }: VoterEvent): void {
    const { storage, generateSessionId } = this.environment;
    const { step, pendingBallots, idleDeadlineMs } = this.state;
    for (const ballot of pendingBallots)
      if (!includesBallot(previous.pendingBallots, ballot)) storage.setPending(ballot, true);
    for (const ballot of previous.pendingBallots)
      if (!includesBallot(pendingBallots, ballot)) storage.setPending(ballot, false);

    const clearsOtherTabs = step !== previous.step && (type === "identified" || type === "stop");
    if (type === "finish") storage.writeSessionId(undefined);
    else if (clearsOtherTabs || (idleDeadlineMs !== undefined && !storage.readSessionId()))
      storage.writeSessionId(generateSessionId());
    this.sessionId = storage.readSessionId();
    if (type === "finish" || clearsOtherTabs) this.environment.onSessionEnd?.();

    const snapshot = {
      sessionId: this.sessionId,
      idleDeadlineMs,
      progress: getBallotProgress(step),
      entry: step.name === "sending" ? hex.encode(step.ballot.entry) : undefined,
      receipt:
        step.name === "receipt" ? { text: step.receipt.text, source: step.source } : undefined,
    };
    storage.writeSnapshot(hasVoterData(step) ? snapshot : undefined);
  }

  /** A hidden tab, such as that of the first letter, does not duplicate another tab's requests. */
  private updateSenders(): void {
    const { step, pendingBallots } = this.state;
    const ownBallots = step.name === "sending" ? [step.ballot] : [];
    const ballots = [...ownBallots, ...pendingBallots];
    for (const [key, sender] of this.sendersByHash) {
      if (ballots.some(({ hash }) => hex.encode(hash) === key)) continue;
      sender.abort();
      this.sendersByHash.delete(key);
    }
    for (const ballot of this.environment.isVisible() ? ballots : ownBallots) {
      const key = hex.encode(ballot.hash);
      if (this.sendersByHash.has(key)) continue;
      const sender = new AbortController();
      this.sendersByHash.set(key, sender);
      void this.sendUntilOutcome(ballot, sender.signal);
    }
  }

  private async sendUntilOutcome(ballot: Ballot, signal: AbortSignal): Promise<void> {
    const { tasks } = this.environment;
    while (!signal.aborted) {
      const outcome = await tasks.castBallot(ballot, signal).catch(tasks.waitBeforeRetry);
      if (!outcome) continue;
      return this.dispatchEvent(
        "receipt" in outcome
          ? { type: "saved", ballot, receipt: outcome.receipt }
          : { type: "refused", ballot, code: outcome.refusalCode },
      );
    }
  }

  /** Encrypting and signing are synchronous, so no screen shows the state before their results. */
  private async runStepTask(step: Step): Promise<void> {
    const { tasks, questionCount } = this.environment;
    const reportResult = (event: VoterEvent) => this.dispatchEvent(event, step);
    try {
      if (step.name === "codes" && step.isSubmitted) {
        reportResult({ type: "identified", record: await tasks.identifyVoter(step) });
      } else if (step.name === "ballot" && step.index === questionCount && !step.draft) {
        reportResult({ type: "encrypted", draft: tasks.encryptAnswers(step.keys, step.answers) });
      } else if (step.name === "ballot" && step.draft?.use === "cast") {
        reportResult({ type: "signed", ballot: tasks.signBallot(step.keys, step.draft) });
      } else if (step.name === "receipt" && !step.check) {
        if (step.problem) await tasks.waitBeforeRetry();
        if (step !== this.state.step || this.isClosed) return;
        reportResult({ type: "checked", check: await tasks.checkReceipt(step.receipt) });
      }
    } catch (error) {
      reportResult({ type: "failed", problem: convertToProblem(error) });
    }
  }
}
