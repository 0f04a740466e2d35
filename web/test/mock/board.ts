/** An in-process board that signs real receipts and statements, and fails as a test tells it to. */
import { ed25519 } from "@noble/curves/ed25519.js";
import type { Status } from "../../src/client/status";
import type { ReportedClaims } from "../../src/page/watch/claims";
import { decodeBallot, encryptAnswers, signBallot } from "../../src/protocol/ballot";
import { type Checkpoint, formatCheckpoint } from "../../src/protocol/checkpoint";
import { deriveCredential, VOTER_CODE } from "../../src/protocol/credential";
import {
  base64,
  computeHash,
  concatBytes,
  encodeLabel,
  encodeString,
  encodeUint,
  equalBytes,
  hex,
  utf8ToBytes,
} from "../../src/protocol/encoding";
import { encodePoint, GENERATOR } from "../../src/protocol/group";
import { decodeElection, type Election } from "../../src/protocol/manifest";
import { getLeftSize, hashLeaf } from "../../src/protocol/merkle";
import {
  type LoggedBallot,
  type Revocation,
  REVOCATION_REASONS,
  STAGES,
} from "../../src/protocol/statement";
import { formatCode } from "../../src/protocol/typed-code";
import vectors from "../client-vectors.json";
import { createReferenceTree } from "../reference-tree";
import { encodeList, signMessage } from "../verifier/board-builder";

const ELECTION_KEY = GENERATOR.multiply(7n);
const REPLACED_HASH_OFFSET = 39;
const PHASES = {
  notOpen: "awaiting_opening",
  open: "voting",
  suspended: "suspended",
  closed: "mixing",
  counted: "finished",
  notCounted: "finished",
  cancelled: "finished",
} as const;
const OUTCOMES: Record<string, NonNullable<Status["result"]>["outcome"] | undefined> = {
  counted: "certified",
  notCounted: "too_few_ballots",
  cancelled: "cancelled",
};
export const CANCELLATION_REASON = "Order 17 of the <b>High Court</b>";
export const BALLOT_TIME_MS = Date.UTC(2020, 1, 9, 10, 11, 12);

export type MockReport = ReportedClaims & {
  availability: string;
  log_size: number;
  board_time_ms: number;
};
export type StatusFile = ReturnType<MockBoard["buildStatusFile"]>;

export class MockBoard {
  readonly election: Election;
  stage: (typeof STAGES)[number] = "open";
  /** The time of the last tick while the board has no quorum. */
  stallTimeMs?: number;
  /** The clock of the board's ticks. */
  getTimeMs = () => Date.now();
  /** Alters the status that f + 1 replicas sign. */
  alterStatus = (status: Status) => status;
  /** Alters what one replica claims. */
  alterReport = (report: MockReport, _replicaIndex: number) => report;
  /** Alters the file after it is signed. */
  alterStatusFile = (file: StatusFile, _replicaIndex: number) => file;
  /** Returns the peers whose statements a replica adds to its own. */
  selectPeers = (replicaIndex: number) =>
    this.listSigners(replicaIndex).filter((index) => index !== replicaIndex);
  readonly revocations = new Map<number, Revocation>();
  readonly manifestText: string;
  private readonly entries: Uint8Array[] = [Uint8Array.of(0)];
  private readonly tree = createReferenceTree((index) => this.entries[index]!);
  private checkpoint?: Checkpoint;
  readonly currentBallots = new Map<number, LoggedBallot>();

  constructor(replicaCount = 4, overrides: object = {}) {
    const replicas = Array.from({ length: replicaCount }, (_, index) => {
      const name = `replica ${index}`;
      return {
        name,
        signing_key: hex.encode(ed25519.getPublicKey(computeHash(utf8ToBytes(name)))),
      };
    });
    this.manifestText = JSON.stringify({ ...JSON.parse(vectors.manifest), replicas, ...overrides });
    const bytes = utf8ToBytes(this.manifestText);
    this.election = decodeElection(bytes, computeHash(bytes));
  }

  getCodes(rollIndex: number): string[] {
    return ["A", "B"].map((symbol) => formatCode(VOTER_CODE, `${rollIndex}`.padStart(20, symbol)));
  }

  /** Casts a ballot as another device would, and returns its receipt. */
  castBallot(rollIndex: number): string {
    const context = { election: this.election, electionKey: ELECTION_KEY };
    const replacedHash = this.currentBallots.get(rollIndex)?.hash;
    const draft = encryptAnswers(context, [1, 1]);
    this.appendBallot(
      signBallot(context, draft, this.getCredential(rollIndex), replacedHash).entry,
    );
    return this.formatReceipt(this.entries.length - 1);
  }

  /** Logs a replica's Result for `result`, and returns its receipt. */
  logResult(replicaIndex: number, result: NonNullable<Status["result"]>): string {
    const encodeCount = (count: number) => encodeUint(count, 4);
    const entry = concatBytes(
      Uint8Array.of(0x28, 1, 1, 0, replicaIndex, ...new Uint8Array(32)),
      ...[result.counted_ballot_count, result.invalid_ballot_count].map(encodeCount),
      encodeList(
        Object.values(result.tally).map(({ choices, blank }) =>
          concatBytes(encodeList(Object.values(choices).map(encodeCount)), encodeCount(blank)),
        ),
      ),
    );
    return this.formatReceipt(this.entries.push(entry) - 1);
  }

  revokeCredential(rollIndex: number, reason: Revocation["reason"]): void {
    const logIndex = this.entries.push(Uint8Array.of(0xff, rollIndex)) - 1;
    this.revocations.set(rollIndex, { reason, logIndex, timeMs: BALLOT_TIME_MS });
  }

  /** Returns the status file of an honest replica, or one whose status only `signerIndexes` sign. */
  buildStatusFile(
    replicaIndex: number,
    signerIndexes = this.listSigners(replicaIndex),
    alterStatus = this.alterStatus,
  ) {
    const signText = (purpose: string, text: string, index: number) => ({
      replica_index: index,
      signature: hex.encode(
        signMessage(`replica ${index}`, encodeLabel(purpose), this.election.id, utf8ToBytes(text)),
      ),
    });
    const status = JSON.stringify(alterStatus(this.buildStatus()));
    const report = JSON.stringify(this.alterReport(this.buildReport(), replicaIndex));
    return {
      format_version: 1,
      status: status as string | undefined,
      signatures: signerIndexes.map((index) => signText("status", status, index)),
      report,
      report_signature: signText("status-report", report, replicaIndex),
    };
  }

  /** Returns an independent board with the same log and stage, for the default manifest. */
  copyLog(): MockBoard {
    const copy = new MockBoard(this.election.replicaKeys.length);
    copy.entries.push(...this.entries.slice(1));
    this.currentBallots.forEach((ballot, rollIndex) => copy.currentBallots.set(rollIndex, ballot));
    copy.stage = this.stage;
    return copy;
  }

  /** Appends an entry that is no ballot, and returns the receipt at `logIndex` in the longer log. */
  appendTick(logIndex: number): string {
    this.entries.push(Uint8Array.of(0, this.entries.length));
    return this.formatReceipt(logIndex);
  }

  handleRequest(replicaIndex: number, url: URL, body?: Uint8Array): Response {
    const [, route, parameter] = /\/v1\/([\w-]+)\/?(\w*)/.exec(url.pathname) ?? [];
    if (!route) return new Response(this.manifestText);
    if (route === "signed-status")
      return Response.json(this.alterStatusFile(this.buildStatusFile(replicaIndex), replicaIndex));
    if (this.stallTimeMs !== undefined)
      return Response.json({ error: "no_recent_tick" }, { status: 503 });

    const clientLogSize = Number(url.searchParams.get("log_size"));
    if (clientLogSize > this.entries.length) {
      const error = PHASES[this.stage] === "finished" ? "behind_after_outcome" : "behind";
      return Response.json({ error }, { status: 503 });
    }
    const encodeProof = () =>
      encodeList(clientLogSize ? this.proveConsistency(clientLogSize, 0, this.entries.length) : []);
    const sendReceipt = (logIndex: number) =>
      Response.json({
        receipt: this.formatReceipt(logIndex),
        consistency_proof: base64.encode(encodeProof()),
      });
    const signStatement = (signerIndex: number, content: Uint8Array[]) => {
      const { size, root, signatures } = this.certifyLog();
      const { id } = this.election;
      const signer = Uint8Array.of(signerIndex);
      const fields = concatBytes(
        hex.decode(url.searchParams.get("nonce")!),
        ...[clientLogSize, size].map((value) => encodeUint(value, 8)),
        concatBytes(id, encodeUint(size, 8), root),
        encodeList(signatures.map(({ signature }, index) => Uint8Array.of(index, ...signature))),
        encodeProof(),
        ...content,
      );
      const signature = signMessage(
        `replica ${signerIndex}`,
        encodeLabel("statement"),
        id,
        signer,
        fields,
      );
      return base64.encode(concatBytes(Uint8Array.of(1), fields, signer, signature));
    };
    const sendStatement = (...content: Uint8Array[]) =>
      Response.json({
        statement: signStatement(replicaIndex, content),
        peer_statements: url.searchParams.has("collect")
          ? this.selectPeers(replicaIndex).map((peerIndex) => signStatement(peerIndex, content))
          : undefined,
      });

    const index = Number(parameter);
    if (route === "receipts")
      return index < this.entries.length ? sendReceipt(index) : sendStatement(Uint8Array.of(3));
    if (route === "credentials") {
      const current = this.currentBallots.get(index);
      const ballot = current ? [1, ...current.hash, ...encodeUint(current.logIndex, 8)] : [0];
      const revocation = this.revocations.get(index);
      const time = current && url.searchParams.has("with_time") && encodeUint(BALLOT_TIME_MS, 8);
      const extension = time
        ? [1, ...time, 0]
        : revocation
          ? [
              0,
              1,
              REVOCATION_REASONS.indexOf(revocation.reason),
              ...encodeUint(revocation.logIndex, 8),
              ...encodeUint(revocation.timeMs, 8),
            ]
          : [];
      return sendStatement(
        Uint8Array.of(
          extension.length > 0 ? 4 : 2,
          STAGES.indexOf(this.stage),
          1,
          ...encodePoint(ELECTION_KEY),
        ),
        encodeUint(index, 4),
        encodeList([
          Uint8Array.of(...this.getCredential(index).publicKey, ...ballot, ...extension),
        ]),
      );
    }
    const hash = body ? hashLeaf(body) : hex.decode(parameter!);
    const findIndex = () => this.entries.findIndex((entry) => equalBytes(hashLeaf(entry), hash));
    if (findIndex() >= 0) return sendReceipt(findIndex());
    if (this.stage === "suspended")
      return Response.json({ error: "polls_suspended" }, { status: 409 });
    const refusalCode = this.appendBallot(body!);
    return refusalCode
      ? sendStatement(Uint8Array.of(1, ...hash, 1), encodeString(refusalCode))
      : sendReceipt(findIndex());
  }

  /** Returns the code of a final refusal, if any. */
  private appendBallot(entry: Uint8Array): string | undefined {
    if (this.stage !== "open") return "polls_closed";
    const { rollIndex, hash } = decodeBallot(entry);
    if (this.revocations.has(rollIndex)) return "revoked_index";
    const currentHash = this.currentBallots.get(rollIndex)?.hash ?? new Uint8Array(32);
    if (!equalBytes(entry.subarray(REPLACED_HASH_OFFSET, REPLACED_HASH_OFFSET + 32), currentHash))
      return "stale_replaced_hash";
    this.currentBallots.set(rollIndex, { hash, logIndex: this.entries.push(entry) - 1 });
    return undefined;
  }

  private getCredential(rollIndex: number) {
    return deriveCredential(
      hex.decode(this.election.manifest.nonce),
      rollIndex,
      this.getCodes(rollIndex),
    );
  }

  private certifyLog(): Checkpoint {
    const size = this.entries.length;
    if (this.checkpoint?.size === size) return this.checkpoint;
    const root = this.tree.computeRoot(0, size);
    const note = formatCheckpoint(this.election, { size, root, signatures: [] }).slice(0, -1);
    const signatures = Array.from({ length: this.election.quorumSize }, (_, replicaIndex) => ({
      replicaIndex,
      signature: signMessage(`replica ${replicaIndex}`, utf8ToBytes(note)),
    }));
    return (this.checkpoint = { size, root, signatures });
  }

  /** SUBPROOF of RFC 6962, section 2.1.2. */
  private proveConsistency(olderSize: number, start: number, end: number): Uint8Array[] {
    const { computeRoot } = this.tree;
    if (olderSize === end) return start === 0 ? [] : [computeRoot(start, end)];
    const middle = start + getLeftSize(end - start);
    return olderSize <= middle
      ? [...this.proveConsistency(olderSize, start, middle), computeRoot(middle, end)]
      : [...this.proveConsistency(olderSize, middle, end), computeRoot(start, middle)];
  }

  private formatReceipt(logIndex: number): string {
    return [
      `c2sp.org/tlog-proof@v1\nextra ${base64.encode(this.entries[logIndex]!)}\nindex ${logIndex}`,
      ...this.tree
        .proveInclusion(logIndex, 0, this.entries.length)
        .map((hash) => base64.encode(hash)),
      `\n${formatCheckpoint(this.election, this.certifyLog())}`,
    ].join("\n");
  }

  private listSigners(replicaIndex: number): number[] {
    const { weakQuorumSize, replicaKeys } = this.election;
    return Array.from(
      { length: weakQuorumSize },
      (_, offset) => (replicaIndex + offset) % replicaKeys.length,
    ).sort((first, second) => first - second);
  }

  private buildStatus(): Status {
    const timeMs = this.stallTimeMs ?? this.getTimeMs();
    const phase = PHASES[this.stage];
    const outcome = OUTCOMES[this.stage];
    return {
      // As if each millisecond had a tick.
      log_size: timeMs,
      phase,
      board_time_ms: timeMs,
      open_time_ms: BALLOT_TIME_MS,
      close_time_ms: Date.parse(this.election.manifest.closing_time),
      cancellation:
        outcome === "cancelled"
          ? { time_ms: BALLOT_TIME_MS, reason: CANCELLATION_REASON, log_index: 1 }
          : undefined,
      turnout: { voter_count: this.currentBallots.size },
      trustees:
        phase === "mixing" || outcome === "certified"
          ? [{ node: { role: "mixer", index: 0 }, commitment: "accepted", cascade: "absent" }]
          : [],
      cascade: [],
      waiting: { nodes: [], since_time_ms: BALLOT_TIME_MS },
      result: outcome && { outcome, counted_ballot_count: 0, invalid_ballot_count: 0, tally: {} },
    };
  }

  private buildReport(): MockReport {
    return {
      availability: this.stallTimeMs === undefined ? "ready" : "no_recent_tick",
      log_size: this.entries.length,
      board_time_ms: this.stallTimeMs ?? this.getTimeMs(),
      history: [],
      waiting: { nodes: [], since_time_ms: BALLOT_TIME_MS, next_step: "" },
      health: { nodes: [], margins: [] },
    };
  }
}
