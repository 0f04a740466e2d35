/** Failover, hedging and retries over the replicas' public URLs, as in design/voting-page.md. */
import { type HttpResponse, sendRequest, waitFor } from "./http";

export const QUERY_TIMEOUT_MS = 25_000;
/** The assumed latency before the first response. */
const INITIAL_LATENCY_MS = 150;
/** After this time a replica has closed the connection, and a request takes two more round trips. */
const CONNECTION_IDLE_TIMEOUT_MS = 10_000;
/** A healthy board certifies 99% of ballots, and collects 99% of statements, within this time. */
const BOARD_ALLOWANCE_MS = 250;
/** Silence for 1 to 1.5 times this long leads to another replica in any case. */
const SILENCE_TIMEOUT_MS = 4000;
const SLOW_LATENCY_MS = 1000;
/** A replica that needs this long for a lookup would need about 1 s for a cast. */
const DEMOTION_LATENCY_MS = 500;
const OVERLOAD_MEMORY_MS = 30_000;
const BACKOFF_MS = 1000;
const MAXIMUM_BACKOFF_MS = 8000;
const MAXIMUM_RETRY_AFTER_MS = 10_000;
/** Bounds a delay also after the device's clock is set back. */
const MAXIMUM_DELAY_MS = 1.5 * MAXIMUM_RETRY_AFTER_MS;
/** The retry budget gains one request in this time. */
const BUDGET_INTERVAL_MS = 2000;

export interface Query<T> {
  path: string;
  body?: Uint8Array;
  /** The number of replicas to ask at the start; default 1. */
  parallelism?: number;
  timeoutMs?: number;
  signal?: AbortSignal;
  /** A poll asks no replica twice, and leaves a silent one only after the silence timeout. */
  isPoll?: boolean;
  /** Takes a response of any status. It returns undefined, or throws, to go on asking. */
  handleResponse(response: HttpResponse, url: string): T | undefined;
  /** The query fails early once this holds for the last error of every replica. */
  isPermanentError?(error: unknown): boolean;
}

/** No answer could be verified. `errors` has the last failure of each replica. */
export class QueryError extends AggregateError {
  constructor(
    errors: Iterable<unknown>,
    message: string,
    /** A server responded to its last request, so the device's connection is not the cause. */
    readonly isConnected: boolean,
  ) {
    super(errors, message);
  }
}

/** "partial" is a valid response that does not suffice, from a replica that had sent none. */
type AttemptOutcome = "partial" | "failed" | "silent";

function addJitter(durationMs: number): number {
  return durationMs * (1 + Math.random() / 2);
}

/** One page's replicas. It stays with the one that answered last, unless that one was slow. */
export class ReplicaPool {
  private rankedUrls: string[];
  private readonly faultCount: number;
  /** When each replica's Retry-After ends. */
  private readonly retryTimesMs = new Map<string, number>();
  private fastestLatencyMs?: number;
  private lastLatencyMs = 0;
  /** The next query leaves this replica, unless it is a poll. */
  private slowUrl?: string;
  private overloadTimeMs = -Infinity;
  /** When the retry budget is full again. */
  private budgetTimeMs = 0;
  /** The failures and silences before the first response. */
  private unansweredCount = 0;
  /** The time of the last response of any status. */
  lastResponseTimeMs = 0;
  /** When a query that is backing off sends its next request. */
  nextAttemptTimeMs = 0;

  constructor(readonly urls: string[]) {
    this.faultCount = Math.floor((urls.length - 1) / 3);
    // The page's own host needs no further connection.
    this.rankedUrls = urls
      .map((url) => ({ url, sortKey: url === globalThis.location?.origin ? -1 : Math.random() }))
      .sort((first, second) => first.sortKey - second.sortKey)
      .map(({ url }) => url);
  }

  /** Tells whether a replica has recently refused a request because of its load. */
  isOverloaded(): boolean {
    return Date.now() - this.overloadTimeMs < OVERLOAD_MEMORY_MS;
  }

  demoteReplica(url: string): void {
    this.rankedUrls = [...this.rankedUrls.filter((other) => other !== url), url];
  }

  /** Asks the best replica, and the next one after a failure, an insufficient answer or silence. */
  runQuery<T>(query: Query<T>): Promise<T> {
    const { parallelism = 1, timeoutMs = QUERY_TIMEOUT_MS, isPoll } = query;
    const controller = new AbortController();
    const { signal } = controller;
    const errors = new Map<string, unknown>();
    const responses = new Map<string, HttpResponse>();
    const attemptCounts = new Map<string, number>();
    const acceptedUrls = new Set<string>();
    const pendingUrls = new Set<string>();
    let failureCount = 0;
    let timer: ReturnType<typeof setTimeout>;
    const slowUrl = isPoll ? undefined : this.slowUrl;
    if (slowUrl) this.demoteReplica(slowUrl);

    return new Promise<T>((resolve, reject) => {
      const failQuery = (message: string) => {
        controller.abort();
        reject(new QueryError(errors.values(), message, responses.size > 0));
      };

      const askReplica = async (url: string): Promise<AttemptOutcome> => {
        let response: HttpResponse | undefined;
        attemptCounts.set(url, (attemptCounts.get(url) ?? 0) + 1);
        pendingUrls.add(url);
        try {
          response = await this.sendTimedRequest(url, query, signal);
          responses.set(url, response);
          const result = query.handleResponse(response, url);
          if (result !== undefined) {
            // After failures or refusals, the replica that has admitted this voter is the best one.
            const isSlow = !query.body && this.lastLatencyMs >= DEMOTION_LATENCY_MS;
            const wasRefused = failureCount + this.unansweredCount > 0 || this.isOverloaded();
            this.slowUrl = isSlow && !wasRefused ? url : undefined;
            this.promoteReplica(url);
            controller.abort();
            resolve(result);
          }
          return acceptedUrls.size < acceptedUrls.add(url).size ? "partial" : "failed";
        } catch (error) {
          if (signal.aborted) return "failed";
          if (!response) responses.delete(url);
          this.demoteReplica(url);
          errors.set(url, error);
          if (this.urls.every((other) => query.isPermanentError?.(errors.get(other))))
            failQuery("every replica failed permanently");
          const isOffline = globalThis.navigator?.onLine === false && responses.size === 0;
          if (isOffline && errors.size > this.faultCount) failQuery("the device is offline");
          return "failed";
        } finally {
          pendingUrls.delete(url);
          if (isPoll && attemptCounts.size === this.urls.length && !pendingUrls.size)
            failQuery("every replica was asked");
        }
      };

      /** Returns the least tried of the replicas that may be asked first, and its delay. */
      const selectReplica = () => {
        const nowMs = Date.now();
        return this.rankedUrls
          .filter((url) => !pendingUrls.has(url) && !(isPoll && attemptCounts.has(url)))
          .map((url) => ({
            url,
            delayMs: Math.max(0, (this.retryTimesMs.get(url) ?? 0) - nowMs),
            count: attemptCounts.get(url) ?? 0,
          }))
          .sort((first, second) => first.delayMs - second.delayMs || first.count - second.count)[0];
      };

      const askUntilSettled = async () => {
        let isRetry = false;
        let backoffMs = 0;
        while (!signal.aborted) {
          const delayMs = Math.max(
            backoffMs,
            isRetry ? this.reserveRetry() : 0,
            Math.min(selectReplica()?.delayMs ?? BACKOFF_MS, MAXIMUM_DELAY_MS),
          );
          if (delayMs > 0) {
            this.nextAttemptTimeMs = Date.now() + delayMs;
            await waitFor(delayMs);
          }
          const target = selectReplica();
          isRetry = false;
          backoffMs = 0;
          if (!target || signal.aborted) continue;
          const outcome = await this.raceSilence(
            askReplica(target.url),
            this.computeHedgeDelayMs(query, failureCount),
          );
          if (outcome === "partial" && acceptedUrls.size < parallelism) return;
          if (outcome === "silent" && !signal.aborted) this.demoteReplica(target.url);
          isRetry = outcome !== "partial";
          if (!isRetry) continue;
          backoffMs = this.computeBackoffMs(++failureCount, outcome);
          // Under overload, only the replica that has answered ranks this voter above newcomers.
          if (slowUrl && failureCount === 1 && !signal.aborted) this.promoteReplica(slowUrl);
        }
      };

      // A voter keeps waiting for as long as more than f replicas say that they are only busy.
      const scheduleTimeout = () => {
        timer = setTimeout(() => {
          const refusals = [...responses.values()].filter(({ isOverloaded }) => isOverloaded);
          if (!isPoll && refusals.length > this.faultCount) scheduleTimeout();
          else failQuery(`no verified answer within ${timeoutMs} ms`);
        }, timeoutMs);
      };

      query.signal?.addEventListener("abort", () => failQuery("the query was aborted"), { signal });
      scheduleTimeout();
      for (let count = 0; count < parallelism; count++) void askUntilSettled();
    }).finally(() => clearTimeout(timer));
  }

  private promoteReplica(url: string): void {
    this.rankedUrls = [...new Set([url, ...this.rankedUrls])];
  }

  /**
   * More than f failures mean overload or an outage. A page that no replica has answered is being
   * refused as a newcomer, so it counts the failures of all its queries, and waits twice as long.
   */
  private computeBackoffMs(failureCount: number, outcome: AttemptOutcome): number {
    const isNewcomer = this.lastResponseTimeMs === 0;
    const exponent = (isNewcomer ? ++this.unansweredCount : failureCount) - this.faultCount - 1;
    if (exponent < 0 || (!isNewcomer && outcome !== "failed")) return 0;
    const limitMs = Math.min(BACKOFF_MS * 2 ** exponent, MAXIMUM_BACKOFF_MS) * (isNewcomer ? 2 : 1);
    return (limitMs * (1 + Math.random())) / 2;
  }

  /** Takes a request from the budget, which holds f + 1, and returns the time until it is due. */
  private reserveRetry(): number {
    const nowMs = Date.now();
    const burstMs = this.faultCount * BUDGET_INTERVAL_MS;
    const debtMs = Math.min(Math.max(0, this.budgetTimeMs - nowMs), burstMs + MAXIMUM_DELAY_MS);
    this.budgetTimeMs = nowMs + debtMs + BUDGET_INTERVAL_MS;
    return debtMs - burstMs;
  }

  private async sendTimedRequest(
    url: string,
    { path, body }: Query<unknown>,
    signal: AbortSignal,
  ): Promise<HttpResponse> {
    const startTimeMs = Date.now();
    const response = await sendRequest(url + path, signal, body);
    const nowMs = (this.lastResponseTimeMs = Date.now());
    if (response.isOverloaded) this.overloadTimeMs = nowMs;
    // With a status, the header asks for a longer poll interval, and not for another replica.
    if (response.retryAfterMs && response.status !== 200)
      this.retryTimesMs.set(
        url,
        nowMs + addJitter(Math.min(response.retryAfterMs, MAXIMUM_RETRY_AFTER_MS)),
      );
    // A cast's latency includes consensus, so it is not comparable with a lookup's.
    if (!body) {
      this.lastLatencyMs = Math.max(0, nowMs - startTimeMs);
      this.fastestLatencyMs = Math.min(this.lastLatencyMs, this.fastestLatencyMs ?? Infinity);
    }
    return response;
  }

  private raceSilence(attempt: Promise<AttemptOutcome>, delayMs: number): Promise<AttemptOutcome> {
    return new Promise((resolve) => {
      const timer = setTimeout(() => resolve("silent"), delayMs);
      void attempt.then(resolve).finally(() => clearTimeout(timer));
    });
  }

  /** An early hedge pays only if this replica is at fault, and not if the whole board is slow. */
  private computeHedgeDelayMs({ isPoll }: Query<unknown>, failureCount: number): number {
    const isCongested = this.isOverloaded() || this.lastLatencyMs >= SLOW_LATENCY_MS;
    if (isPoll || isCongested || failureCount >= this.faultCount)
      return addJitter(SILENCE_TIMEOUT_MS);
    const isIdle = Date.now() - this.lastResponseTimeMs >= CONNECTION_IDLE_TIMEOUT_MS;
    const roundTripCount = isIdle ? 3 : 1;
    return Math.min(
      BOARD_ALLOWANCE_MS + roundTripCount * (this.fastestLatencyMs ?? INITIAL_LATENCY_MS),
      SILENCE_TIMEOUT_MS,
    );
  }
}
