/** An in-process board that signs real receipts and statements, and fails as a test tells it to. */
import { ed25519 } from "@noble/curves/ed25519.js";
import type { Status } from "../../src/client/status";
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
import { type LoggedBallot, STAGES } from "../../src/protocol/statement";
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
} as const;
export const BALLOT_TIME_MS = Date.UTC(2020, 1, 9, 10, 11, 12);

export class MockBoard {
  readonly election: Election;
  stage: (typeof STAGES)[number] = "open";
  /** The time of the last tick while the board has no quorum. */
  stallTimeMs?: number;
  alterStatus = (status: Status) => status;
  private readonly manifestText: string;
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
    const [, route, parameter] = /\/v1\/(\w+)\/?(\w*)/.exec(url.pathname) ?? [];
    if (!route) return new Response(this.manifestText);
    if (route === "status") return Response.json(this.alterStatus(this.buildStatus(replicaIndex)));
    if (this.stallTimeMs !== undefined)
      return Response.json({ error: "no_recent_tick" }, { status: 503 });
    if (route === "times") return Response.json({ time_ms: BALLOT_TIME_MS });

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
    const sendStatement = (...content: Uint8Array[]) => {
      const { size, root, signatures } = this.certifyLog();
      const { id } = this.election;
      const signer = Uint8Array.of(replicaIndex);
      const fields = concatBytes(
        hex.decode(url.searchParams.get("nonce")!),
        ...[clientLogSize, size].map((value) => encodeUint(value, 8)),
        concatBytes(id, encodeUint(size, 8), root),
        encodeList(signatures.map(({ signature }, index) => Uint8Array.of(index, ...signature))),
        encodeProof(),
        ...content,
      );
      const signature = signMessage(
        `replica ${replicaIndex}`,
        encodeLabel("statement"),
        id,
        signer,
        fields,
      );
      return Response.json({
        statement: base64.encode(concatBytes(Uint8Array.of(1), fields, signer, signature)),
      });
    };

    const index = Number(parameter);
    if (route === "receipts")
      return index < this.entries.length ? sendReceipt(index) : sendStatement(Uint8Array.of(3));
    if (route === "credentials") {
      const current = this.currentBallots.get(index);
      const ballot = current ? [1, ...current.hash, ...encodeUint(current.logIndex, 8)] : [0];
      return sendStatement(
        Uint8Array.of(2, STAGES.indexOf(this.stage), 1, ...encodePoint(ELECTION_KEY)),
        encodeUint(index, 4),
        encodeList([Uint8Array.of(...this.getCredential(index).publicKey, ...ballot)]),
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

  private buildStatus(index: number): Status {
    return {
      format_version: 1,
      election_id: hex.encode(this.election.id),
      phase: PHASES[this.stage],
      board_time_ms: this.stallTimeMs ?? Date.now(),
      open_time_ms: BALLOT_TIME_MS,
      close_time_ms: Date.parse(this.election.manifest.closing_time),
      replica: {
        index,
        availability: this.stallTimeMs === undefined ? "ready" : "no_recent_tick",
        log_size: this.entries.length,
      },
      turnout: { voter_count: this.currentBallots.size, history: [] },
      trustees: [{ node: { role: "mixer", index: 0 }, commitment: "accepted", cascade: "absent" }],
      cascade: [],
      waiting: { nodes: [], since_time_ms: BALLOT_TIME_MS, next_step: "" },
      health: { nodes: [], margins: [] },
    };
  }
}
