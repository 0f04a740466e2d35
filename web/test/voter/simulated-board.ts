/** A board without cryptography, whose requests a test executes, delivers or drops in any order. */
import assert from "node:assert/strict";
import type { CastOutcome } from "../../src/client/board";
import type { ReceiptCheck } from "../../src/client/receipt-check";
import { QueryError } from "../../src/client/replicas";
import { Problem } from "../../src/page/problem";
import type { CodeForm, Stage, VoterRecord, VotingKeys } from "../../src/page/voter/state";
import type { VoterTasks } from "../../src/page/voter/tasks";
import { type Ballot, decodeBallot } from "../../src/protocol/ballot";
import { encodeUint, hex } from "../../src/protocol/encoding";
import type { Receipt } from "../../src/protocol/receipt";

export const SECRET_PREFIX = "secret-";

export interface BallotRecord {
  ballot: Ballot;
  answers: number[];
  randomness: bigint;
  replacedHash?: Uint8Array;
  outcome?: CastOutcome;
  replacementTimeMs?: number;
  isStopped?: boolean;
}

export class SimulatedBoard implements VoterTasks {
  timeMs = 0;
  stage: Stage = "open";
  readonly requests = new Set<{ advanceRequest(): void; dropRequest(): void }>();
  readonly records = new Map<string, BallotRecord>();
  private readonly currentRecords = new Map<number, BallotRecord>();
  private readonly encryptedAnswers: number[][] = [];

  getRecord({ entry }: { entry: Uint8Array }): BallotRecord {
    return this.records.get(hex.encode(entry))!;
  }

  castOnOtherDevice(rollIndex: number): void {
    const keys = this.getKeys(rollIndex);
    this.decideBallot(this.signBallot(keys, this.encryptAnswers(keys, [])));
  }

  identifyVoter({ voterNumber, codes }: CodeForm): Promise<VoterRecord> {
    return this.queueRequest(() => {
      if (codes[0] !== SECRET_PREFIX + voterNumber) throw new Problem("notOnRoll");
      const rollIndex = Number(voterNumber);
      const record = this.currentRecords.get(rollIndex);
      const receipt = record && this.parseReceipt(hex.encode(record.ballot.entry));
      return {
        rollIndex,
        stage: this.stage,
        keys: this.stage === "open" ? this.getKeys(rollIndex) : undefined,
        current: receipt && { receipt, check: this.getStatus(receipt) },
      };
    });
  }

  encryptAnswers(_: VotingKeys, answers: number[]) {
    return {
      ciphertext: new Uint8Array(),
      randomness: BigInt(this.encryptedAnswers.push(answers) - 1),
    };
  }

  signBallot(
    { credential, replacedHash }: VotingKeys,
    { randomness }: { randomness: bigint },
  ): Ballot {
    const entry = new Uint8Array(267);
    entry.set([
      0x10,
      1,
      ...encodeUint(credential.rollIndex, 4),
      ...encodeUint(Number(randomness), 4),
    ]);
    const ballot = decodeBallot(entry);
    const answers = this.encryptedAnswers[Number(randomness)]!;
    this.records.set(hex.encode(entry), { ballot, answers, randomness, replacedHash });
    return ballot;
  }

  castBallot(ballot: Ballot): Promise<CastOutcome> {
    return this.queueRequest(() => this.decideBallot(ballot));
  }

  checkReceipt(receipt: Receipt): Promise<ReceiptCheck> {
    return this.queueRequest(() => this.getStatus(receipt));
  }

  parseReceipt(text: string): Receipt {
    assert.ok(this.records.has(text));
    return { text, entry: hex.decode(text) } as Receipt;
  }

  readonly waitBeforeRetry = () => Promise.resolve();

  private getKeys(rollIndex: number): VotingKeys {
    const credential = { rollIndex, secret: 1n };
    return {
      credential,
      replacedHash: this.currentRecords.get(rollIndex)?.ballot.hash,
    } as VotingKeys;
  }

  private getStatus(receipt: Receipt): ReceiptCheck {
    if (this.getRecord(receipt).replacementTimeMs !== undefined) return { status: "replaced" };
    return { status: this.stage === "counted" ? "counted" : "saved" };
  }

  private decideBallot(ballot: Ballot): CastOutcome {
    const record = this.getRecord(ballot);
    const current = this.currentRecords.get(ballot.rollIndex);
    if (record.outcome) return record.outcome;
    if (this.stage === "suspended") throw new QueryError([], "polls are suspended", true);
    if (this.stage !== "open") return (record.outcome = { refusalCode: "polls_closed" });
    if (record.replacedHash !== current?.ballot.hash)
      return (record.outcome = { refusalCode: "stale_replaced_hash" });
    if (current) current.replacementTimeMs = this.timeMs;
    this.currentRecords.set(ballot.rollIndex, record);
    return (record.outcome = { receipt: this.parseReceipt(hex.encode(ballot.entry)) });
  }

  /** The first advance executes the request, and the second delivers the response. */
  private queueRequest<T>(execute: () => T): Promise<T> {
    return new Promise((resolve, reject) => {
      let deliverResponse: (() => void) | undefined;
      const request = {
        advanceRequest: () => {
          if (deliverResponse) {
            this.requests.delete(request);
            return deliverResponse();
          }
          try {
            const response = execute();
            deliverResponse = () => resolve(response);
          } catch (error) {
            deliverResponse = () => reject(error);
          }
        },
        dropRequest: () => {
          this.requests.delete(request);
          reject(new QueryError([], "the request was dropped", false));
        },
      };
      this.requests.add(request);
    });
  }
}
