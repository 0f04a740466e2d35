/** Failover, hedging and retries over the replicas' public URLs. */
import { type HttpResponse, sendRequest, waitFor } from "./http";

export const QUERY_TIMEOUT_MS = 25_000;
/** The assumed latency before the first response. */
const INITIAL_LATENCY_MS = 100;
/** After this time a replica has closed the connection, and a request takes two more round trips. */
const CONNECTION_IDLE_TIMEOUT_MS = 10_000;
const LOOKUP_ALLOWANCE_MS = 150;
/** A healthy board certifies 99% of ballots within this time. */
const CAST_ALLOWANCE_MS = 250;
const MAXIMUM_HEDGE_DELAY_MS = 2000;
const RETRY_DELAY_MS = 1000;
const MAXIMUM_RETRY_DELAY_MS = 4000;

export interface Query<T> {
  path: string;
  body?: Uint8Array;
  /** The number of replicas to ask at the start; default 1. */
  parallelism?: number;
  timeoutMs?: number;
  signal?: AbortSignal;
  /** Whether a replica is asked again; default true. If not, the query fails once all have been asked. */
  isRetried?: boolean;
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

function computeRetryDelayMs(attempt: number): number {
  return Math.min(attempt * RETRY_DELAY_MS, MAXIMUM_RETRY_DELAY_MS) * (1 + Math.random() / 2);
}

/** One page's replicas, in one random order that only their measured latencies change. */
export class ReplicaPool {
  private readonly shuffledUrls: string[];
  private readonly faultCount: number;
  /** The latency of each replica's last lookup, or Infinity after a failure or a hedged silence. */
  private readonly latenciesMs = new Map<string, number>();
  /** The time of the last response of any status. */
  lastResponseTimeMs = 0;

  constructor(readonly urls: string[]) {
    this.faultCount = Math.floor((urls.length - 1) / 3);
    this.shuffledUrls = urls
      .map((url) => ({ url, sortKey: Math.random() }))
      .sort((first, second) => first.sortKey - second.sortKey)
      .map(({ url }) => url);
  }

  /** Returns the replicas that answered, fastest first, then the unused ones, then the failed ones. */
  rankUrls(): string[] {
    const getRank = (url: string) => this.latenciesMs.get(url) ?? Number.MAX_VALUE;
    return [...this.shuffledUrls].sort((first, second) => getRank(first) - getRank(second) || 0);
  }

  demoteReplica(url: string): void {
    this.latenciesMs.set(url, Infinity);
  }

  /**
   * Asks the best replicas, and adds the next after a failure or a hedge delay. More than f failures
   * or delays mean overload or an outage, so further replicas are added only slowly.
   */
  runQuery<T>(query: Query<T>): Promise<T> {
    const { parallelism = 1, timeoutMs = QUERY_TIMEOUT_MS, isRetried = true } = query;
    const controller = new AbortController();
    const { signal } = controller;
    const unusedUrls = this.rankUrls();
    const hedgeDelayMs = this.computeHedgeDelayMs(query);
    const errors = new Map<string, unknown>();
    const respondingUrls = new Set<string>();
    const acceptedUrls = new Set<string>();
    const pendingStartTimesMs = new Map<string, number>();
    let addedCount = 0;
    let failureCount = 0;
    let lastRetryTimeMs = 0;
    let hedgeTimer: ReturnType<typeof setTimeout>;
    let timeoutTimer: ReturnType<typeof setTimeout>;

    return new Promise<T>((resolve, reject) => {
      const failQuery = (message: string) =>
        reject(new QueryError(errors.values(), message, respondingUrls.size > 0));

      const askReplica = async (url: string) => {
        const startTimeMs = Date.now();
        pendingStartTimesMs.set(url, startTimeMs);
        const response = await sendRequest(url + query.path, signal, query.body)
          .catch((error: unknown) => {
            respondingUrls.delete(url);
            throw error;
          })
          .finally(() => pendingStartTimesMs.delete(url));
        respondingUrls.add(url);
        this.lastResponseTimeMs = Date.now();
        // A cast's latency includes consensus, so it is not comparable with a lookup's.
        if (!query.body) this.latenciesMs.set(url, this.lastResponseTimeMs - startTimeMs);
        return query.handleResponse(response, url);
      };

      const recordFailure = (url: string, error: unknown) => {
        this.demoteReplica(url);
        errors.set(url, error);
        if (this.urls.every((other) => query.isPermanentError?.(errors.get(other))))
          failQuery("every replica failed permanently");
        const isOffline = globalThis.navigator?.onLine === false && respondingUrls.size === 0;
        if (isOffline && errors.size > this.faultCount) failQuery("the device is offline");
      };

      // Failed replicas share one schedule, or the waiting voters' requests would prolong an outage.
      const reserveRetryDelayMs = () => {
        const intervalMs = computeRetryDelayMs(++failureCount) / parallelism;
        lastRetryTimeMs = Math.max(lastRetryTimeMs, Date.now()) + intervalMs;
        return lastRetryTimeMs - Date.now();
      };

      const pollNextReplica = async (): Promise<void> => {
        const url = unusedUrls.shift();
        for (let attempt = 1; url !== undefined && !signal.aborted; attempt++) {
          let delayMs = computeRetryDelayMs(attempt);
          try {
            const result = await askReplica(url);
            if (result !== undefined) return resolve(result);
            if (acceptedUrls.add(url).size >= parallelism && attempt === 1) void pollNextReplica();
          } catch (error) {
            if (signal.aborted) return;
            recordFailure(url, error);
            delayMs = Math.max(delayMs, reserveRetryDelayMs());
            if (addedCount < this.faultCount && attempt === 1) addReplica();
          }
          if (!isRetried) {
            if (errors.size + acceptedUrls.size === this.urls.length)
              failQuery("every replica was asked");
            return;
          }
          await waitFor(delayMs);
        }
      };

      const addReplica = () => {
        addedCount++;
        scheduleHedge();
        void pollNextReplica();
      };

      const scheduleHedge = () => {
        clearTimeout(hedgeTimer);
        hedgeTimer = setTimeout(
          addReplica,
          addedCount < this.faultCount ? hedgeDelayMs : MAXIMUM_HEDGE_DELAY_MS,
        );
      };

      query.signal?.addEventListener("abort", () => failQuery("the query was aborted"), { signal });
      timeoutTimer = setTimeout(
        () => failQuery(`no verified answer within ${timeoutMs} ms`),
        timeoutMs,
      );
      scheduleHedge();
      for (let count = 0; count < parallelism; count++) void pollNextReplica();
    }).finally(() => {
      clearTimeout(hedgeTimer);
      clearTimeout(timeoutTimer);
      for (const [url, startTimeMs] of pendingStartTimesMs)
        if (Date.now() - startTimeMs >= hedgeDelayMs) this.demoteReplica(url);
      controller.abort();
    });
  }

  private computeHedgeDelayMs({ body }: Query<unknown>): number {
    const fastestMs = Math.min(...this.latenciesMs.values());
    const latencyMs = Number.isFinite(fastestMs) ? Math.max(0, fastestMs) : INITIAL_LATENCY_MS;
    const isIdle = Date.now() - this.lastResponseTimeMs >= CONNECTION_IDLE_TIMEOUT_MS;
    const handshakeMs = isIdle ? 2 * latencyMs : 0;
    return Math.min(
      handshakeMs + (body ? CAST_ALLOWANCE_MS + latencyMs : LOOKUP_ALLOWANCE_MS + 3 * latencyMs),
      MAXIMUM_HEDGE_DELAY_MS,
    );
  }
}
