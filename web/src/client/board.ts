/** A client that believes only a quorum's receipt or equal statements of f + 1 replicas. */
import { type Ballot, isBallotEntry } from "../protocol/ballot";
import type { Checkpoint } from "../protocol/checkpoint";
import {
  base64,
  ByteReader,
  computeHash,
  equalBytes,
  HASH_BYTE_COUNT,
  hex,
  requireCheck,
  VerificationError,
} from "../protocol/encoding";
import { generateRandomBytes } from "../protocol/group";
import { decodeElection, type Election } from "../protocol/manifest";
import { EMPTY_TREE, hashLeaf, isConsistent } from "../protocol/merkle";
import {
  computeTrackingCode,
  parseReceipt,
  parseTrackingCode,
  type Receipt,
} from "../protocol/receipt";
import { computeRollbackNonce, isRetraction } from "../protocol/rollback";
import {
  type Content,
  type CredentialRecord,
  type CredentialsContent,
  decodeStatement,
  isFinal,
  type LoggedBallot,
  type Revocation,
  type Statement,
} from "../protocol/statement";
import { parseJson } from "./http";
import { type QueryError, ReplicaPool } from "./replicas";

const RETRACTION_TIMEOUT_MS = 5000;
const EMPTY_CHECKPOINT: Checkpoint = { ...EMPTY_TREE, signatures: [] };

/** Statements of f + 1 replicas: with equal content, or of a log that has forked. */
export interface Agreement {
  statements: Statement[];
  content: Content;
  hasForked: boolean;
}

export type CredentialView = Pick<CredentialsContent, "stage" | "electionKey"> & CredentialRecord;
export type CastOutcome = { receipt: Receipt } | { refusalCode: string };

interface BoardRequest {
  path: string;
  body?: Uint8Array;
  signal?: AbortSignal;
  /** The checkpoint that the answer must extend; by default the newest verified one. */
  base?: Checkpoint;
  /** The smallest log size of a statement that is not final; by default the newest verified one. */
  minimumLogSize?: number;
  /** Whether statements agree whatever their content, because only their log size is asked. */
  isLogSizeOnly?: boolean;
  /** Further query parameters, each after an ampersand. */
  parameters?: string;
  acceptsReceipt?(receipt: Receipt): boolean;
  acceptsStatement(statement: Statement): boolean;
}

interface AnswerBody {
  error?: string;
  receipt?: string;
  consistency_proof?: string;
  statement?: string;
  peer_statements?: string[];
}

export class Board {
  private newestCheckpoint: Checkpoint = EMPTY_CHECKPOINT;
  /** Untrusted sources of the signed status. */
  mirrors?: ReplicaPool;
  /** What to add to the device's time for the board's. */
  clockOffsetMs = 0;

  constructor(
    readonly election: Election,
    readonly replicas: ReplicaPool,
  ) {}

  /** Asks the replicas for the manifest, unless `manifestBytes` is that of `electionId`. */
  static async connect(
    electionId: Uint8Array,
    replicaUrls: string[],
    manifestBytes?: Uint8Array,
  ): Promise<Board> {
    const replicas = new ReplicaPool(replicaUrls);
    if (manifestBytes && equalBytes(computeHash(manifestBytes), electionId))
      return new Board(decodeElection(manifestBytes, electionId), replicas);
    const election = await replicas
      .runQuery({
        path: "/manifest.json",
        handleResponse({ status, body }) {
          requireCheck(status === 200, "response", `status is ${status}, expected 200`);
          return decodeElection(body, electionId);
        },
        isPermanentError: isManifestMismatch,
      })
      .catch((error: QueryError) => {
        // Without the manifest f is unknown, so another election takes a majority of the addresses.
        const mismatches = error.errors.filter(isManifestMismatch);
        throw mismatches.length > replicaUrls.length / 2 ? mismatches[0] : error;
      });
    return new Board(election, replicas);
  }

  async fetchCredential(rollIndex: number): Promise<CredentialView> {
    const { stage, electionKey, records } = getContent(
      await this.lookUpCredential(rollIndex, undefined, "&with_time=true"),
      "credentials",
    );
    return { stage, electionKey, ...records[0]! };
  }

  /** Sends the same bytes until they are saved or finally refused. After an error they may still count. */
  async castBallot(ballot: Ballot, signal?: AbortSignal): Promise<CastOutcome> {
    const answer = await this.requestAnswer({
      path: "/v1/ballots",
      body: ballot.entry,
      signal,
      acceptsReceipt: (receipt) => equalBytes(receipt.entry, ballot.entry),
      acceptsStatement: ({ content }) =>
        content.type === "absence" &&
        content.refusalCode !== undefined &&
        equalBytes(content.ballotHash, ballot.hash),
    });
    return "entry" in answer
      ? { receipt: answer }
      : { refusalCode: getContent(answer, "absence").refusalCode! };
  }

  async findReceipt(trackingCode: string): Promise<Receipt | undefined> {
    const { code, logIndex } = parseTrackingCode(trackingCode);
    const receipt = await this.findBallotReceipt(logIndex);
    return receipt && computeTrackingCode(receipt) === code ? receipt : undefined;
  }

  /** Returns the receipt of a ballot that a credential statement names. */
  async fetchReceipt({ hash, logIndex }: LoggedBallot): Promise<Receipt> {
    const receipt = await this.findBallotReceipt(logIndex);
    requireCheck(
      receipt && equalBytes(hashLeaf(receipt.entry), hash),
      "log.fork",
      `log index ${logIndex} does not hold the stated ballot`,
    );
    return receipt;
  }

  /** Returns the receipt of a revocation that a credential statement names. */
  async fetchRevocationReceipt({ logIndex }: Revocation): Promise<Receipt> {
    const receipt = await this.findEntryReceipt(logIndex);
    requireCheck(receipt, "log.fork", `log index ${logIndex} does not hold the stated revocation`);
    return receipt;
  }

  private async findBallotReceipt(logIndex: number): Promise<Receipt | undefined> {
    const receipt = await this.findEntryReceipt(logIndex);
    return receipt && isBallotEntry(receipt.entry) ? receipt : undefined;
  }

  private async findEntryReceipt(logIndex: number): Promise<Receipt | undefined> {
    const answer = await this.requestAnswer({
      path: `/v1/receipts/${logIndex}`,
      acceptsReceipt: (receipt) => receipt.logIndex === logIndex,
      isLogSizeOnly: true,
      acceptsStatement: ({ content, logSize }) =>
        (content.type === "logSize" || isFinal(content)) && logSize <= logIndex,
    });
    if ("entry" in answer) return answer;
    getContent(answer, "logSize");
    return undefined;
  }

  lookUpCredential(rollIndex: number, base?: Checkpoint, parameters = ""): Promise<Agreement> {
    return this.requestAnswer({
      path: `/v1/credentials/${rollIndex}`,
      parameters: `&collect=true${parameters}`,
      base,
      acceptsStatement: ({ content }) =>
        content.type === "credentials" &&
        content.firstRollIndex === rollIndex &&
        content.records.length === 1,
    }) as Promise<Agreement>;
  }

  lookUpBallot(ballot: Ballot, base: Checkpoint): Promise<Receipt | Agreement> {
    return this.requestAnswer({
      path: `/v1/ballots/${hex.encode(ballot.hash)}`,
      base,
      acceptsReceipt: (receipt) => equalBytes(receipt.entry, ballot.entry),
      acceptsStatement: ({ content }) =>
        content.type === "absence" && equalBytes(content.ballotHash, ballot.hash),
    });
  }

  /** Each copy of a finished log ends at another tick, possibly before the base checkpoint. */
  private requestAnswer(request: BoardRequest): Promise<Receipt | Agreement> {
    const controller = new AbortController();
    const { signal } = controller;
    request.signal?.addEventListener("abort", () => controller.abort(), { signal });
    return new Promise<Receipt | Agreement>((resolve, reject) => {
      let finalAnswer: Promise<void> | undefined;
      const startFinalRequest = () => {
        finalAnswer ??= this.requestFinalAnswer({ ...request, signal }).then(resolve, () => {
          finalAnswer = undefined;
        });
      };
      this.sendQuery({ ...request, signal }, startFinalRequest).then(resolve, reject);
    }).finally(() => controller.abort());
  }

  /** Repeats `request` without its base, once f + 1 replicas have signed that the election is over. */
  private async requestFinalAnswer(request: BoardRequest): Promise<Receipt | Agreement> {
    const { statements } = (await this.sendQuery({
      path: "/v1/credentials/0",
      parameters: "&collect=true",
      signal: request.signal,
      base: EMPTY_CHECKPOINT,
      acceptsStatement: ({ content }) => isFinal(content),
    })) as Agreement;
    // One of the signers is honest, so the largest of their log sizes covers every ballot.
    const minimumLogSize = Math.max(...statements.map(({ logSize }) => logSize));
    return this.sendQuery({ ...request, base: EMPTY_CHECKPOINT, minimumLogSize });
  }

  private sendQuery(
    request: BoardRequest,
    onShorterFinalLog = () => {},
  ): Promise<Receipt | Agreement> {
    const { election } = this;
    const { base = this.newestCheckpoint, minimumLogSize = this.newestCheckpoint.size } = request;
    const nonce = generateRandomBytes(HASH_BYTE_COUNT);
    const claimsByReplica = new Map<number, { claim: string; statement: Statement }>();

    const handleReceipt = (text: string, encodedProof: string) => {
      const receipt = parseReceipt(election, text);
      requireCheck(
        request.acceptsReceipt?.(receipt),
        "receipt.entry",
        "the receipt is for another entry",
      );
      const proof = new ByteReader(base64.decode(encodedProof)).readHashes();
      requireCheck(
        isConsistent(base, receipt.checkpoint, proof),
        "log.consistency",
        `the checkpoint does not extend size ${base.size}`,
      );
      this.recordCheckpoint(base, receipt.checkpoint);
      return receipt;
    };

    const handleStatement = (text: string, isDirect: boolean): Agreement | undefined => {
      const statement = decodeStatement(election, base64.decode(text));
      requireCheck(
        equalBytes(statement.nonce, nonce) &&
          statement.clientLogSize === base.size &&
          (statement.logSize >= minimumLogSize || isFinal(statement.content)) &&
          request.acceptsStatement(statement),
        "statement.request",
        "the statement is outdated or answers another request",
      );
      const hasForked = !isConsistent(base, statement.checkpoint, statement.consistencyProof);
      // A suspected fork is checked directly, so that no collector selects its evidence.
      if (hasForked && !isDirect) return undefined;
      const content = request.isLogSizeOnly ? "logSize" : hex.encode(statement.contentBytes);
      const claim = hasForked ? "fork" : content;
      claimsByReplica.set(statement.replicaIndex, { claim, statement });
      const statements = [...claimsByReplica.values()]
        .filter((other) => other.claim === claim)
        .map((other) => other.statement);
      if (statements.length < election.weakQuorumSize) return undefined;
      if (!hasForked) this.recordCheckpoint(base, statement.checkpoint);
      return { statements, content: statement.content, hasForked };
    };

    const laggingUrls = new Set<string>();
    return this.replicas
      .runQuery<Receipt | Agreement>({
        path: `${request.path}?log_size=${base.size}&nonce=${hex.encode(nonce)}${request.parameters ?? ""}`,
        body: request.body,
        signal: request.signal,
        handleResponse(response, url) {
          const body = parseJson<AnswerBody>(response.body);
          if (body.error === "behind") laggingUrls.add(url);
          if (body.error === "behind_after_outcome") {
            onShorterFinalLog();
            return undefined;
          }
          if (body.receipt) return handleReceipt(body.receipt, body.consistency_proof ?? "");
          requireCheck(body.statement, "response", "expected a receipt or a statement");
          let agreement = handleStatement(body.statement, true);
          for (const text of body.peer_statements?.slice(0, election.weakQuorumSize - 1) ?? [])
            agreement ??= handleStatement(text, false);
          return agreement;
        },
      })
      .catch((error: unknown) => {
        // At most f replicas can lag behind a checkpoint.
        if (laggingUrls.size < election.weakQuorumSize) throw error;
        return this.collectRetractions(base).catch(() => Promise.reject(error));
      });
  }

  private collectRetractions(checkpoint: Checkpoint): Promise<Agreement> {
    const { election } = this;
    const nonce = hex.encode(computeRollbackNonce(checkpoint));
    const retractionsByReplica = new Map<number, Statement>();
    return this.replicas.runQuery<Agreement>({
      path: `/v1/receipts/${checkpoint.size - 1}?log_size=0&nonce=${nonce}`,
      parallelism: this.replicas.urls.length,
      timeoutMs: RETRACTION_TIMEOUT_MS,
      handleResponse(response) {
        const body = parseJson<AnswerBody>(response.body);
        const statement = decodeStatement(election, base64.decode(body.statement ?? ""));
        if (isRetraction(checkpoint, statement))
          retractionsByReplica.set(statement.replicaIndex, statement);
        if (retractionsByReplica.size < election.weakQuorumSize) return undefined;
        return {
          statements: [...retractionsByReplica.values()],
          content: statement.content,
          hasForked: true,
        };
      },
    });
  }

  /** `checkpoint` is proven to extend `base`, so it can replace only that. */
  private recordCheckpoint(base: Checkpoint, checkpoint: Checkpoint): void {
    if (base === this.newestCheckpoint) this.newestCheckpoint = checkpoint;
  }
}

function isManifestMismatch(error: unknown): boolean {
  return error instanceof VerificationError && error.check === "manifest.id";
}

function getContent<T extends Content["type"]>(
  { content, hasForked }: Agreement,
  type: T,
): Extract<Content, { type: T }> {
  requireCheck(
    !hasForked,
    "log.fork",
    `the ${type} statements do not extend a verified checkpoint`,
  );
  return content as Extract<Content, { type: T }>;
}
