/** Reads files from a replica or a static mirror, which may be behind caches and rate limits. */
import { setDefaultAutoSelectFamilyAttemptTimeout } from "node:net";
import { version } from "../../../package.json";
import { requireCheck, VerificationError } from "../../protocol/encoding";
import { requireFileSize } from "../limits";
import { createFetch, type Fetch } from "./proxy";

const REQUEST_TIMEOUT_MS = 60_000;
const EXTENSION_MS_PER_BYTE = 1000 / 1024;
const MAXIMUM_EXTENSION_MS = 300_000;
const MINIMUM_RETRY_DELAY_MS = 1000;
const MAXIMUM_RETRY_DELAY_MS = 300_000;
const MAXIMUM_ATTEMPT_COUNT = 10;
/** The default of 250 ms abandons a working address on a link with a longer round trip. */
const ADDRESS_TIMEOUT_MS = 2000;
const TEXT_PATHS = ["manifest.json", "checkpoint"];

/** A status that a later attempt may not get. */
class TransientStatusError extends Error {
  constructor(
    readonly status: number,
    readonly retryAfterMs: number,
  ) {
    super(`HTTP status ${status}`);
  }
}

/** `Retry-After` is seconds, or a date on the server's clock. Returns 0 without a valid one. */
function parseRetryAfterMs(headers: Headers): number {
  const value = headers.get("retry-after") ?? "";
  if (/^\d+$/.test(value)) return 1000 * Number(value);
  return Date.parse(value) - (Date.parse(headers.get("date") ?? "") || Date.now()) || 0;
}

/** `fetch` wraps the reason of a failure, or the reason for each address. */
function describeCause(error: unknown): string {
  if (error instanceof AggregateError) return error.errors.map(describeCause).join("; ");
  const { cause } = error as Error;
  return cause ? describeCause(cause) : String(error);
}

async function requireSuccess(url: URL, { status, headers, body }: Response): Promise<void> {
  // Status 203 comes from a proxy.
  if (status === 200 || status === 203) return;
  await body?.cancel();
  if (status === 408 || status === 429 || status >= 500) {
    throw new TransientStatusError(status, parseRetryAfterMs(headers));
  }
  const check = status === 404 || status === 410 ? "file.missing" : "file.unavailable";
  throw new VerificationError(check, `${url} has HTTP status ${status}`);
}

export class Downloader {
  private readonly fetch: Fetch;
  private completedCount = 0;

  constructor(private readonly baseUrl: URL) {
    setDefaultAutoSelectFamilyAttemptTimeout(ADDRESS_TIMEOUT_MS);
    this.fetch = createFetch();
  }

  /** Retries network errors and transient statuses. */
  async readFile(path: string, maximumByteCount: number): Promise<Uint8Array> {
    const url = new URL(path, this.baseUrl);
    let earlierCompletedCount = this.completedCount;
    for (let failureCount = 1; ; failureCount++) {
      try {
        const bytes = await this.downloadWithTimeout(url, maximumByteCount);
        // Binary files can start with any byte.
        requireCheck(
          !TEXT_PATHS.includes(path) || !/^\s*</.test(Buffer.from(bytes).toString("latin1")),
          "file.unavailable",
          `${url} is an HTML page, as from a firewall or a login`,
        );
        this.completedCount++;
        return bytes;
      } catch (error) {
        if (error instanceof VerificationError) throw error;
        const { status, retryAfterMs = 0 }: Partial<TransientStatusError> =
          error instanceof TransientStatusError ? error : {};
        // A rate limit that this program's other downloads have used up is no fault of the source.
        if (status === 429 && this.completedCount > earlierCompletedCount) failureCount = 1;
        earlierCompletedCount = this.completedCount;
        requireCheck(
          failureCount < MAXIMUM_ATTEMPT_COUNT,
          "file.unavailable",
          `${url} failed ${failureCount} times: ${describeCause(error)}`,
        );
        // Without Retry-After, doubling outlasts a rate limit's window.
        const backoffMs =
          MINIMUM_RETRY_DELAY_MS * (status === 429 && !retryAfterMs ? 2 ** (failureCount - 1) : 1);
        const delayMs = Math.min(Math.max(backoffMs, retryAfterMs), MAXIMUM_RETRY_DELAY_MS);
        await new Promise((resolve) => setTimeout(resolve, delayMs));
      }
    }
  }

  /** Each received KiB extends the timeout by a second, so that a slow link completes the file. */
  private async downloadWithTimeout(url: URL, maximumByteCount: number): Promise<Uint8Array> {
    const controller = new AbortController();
    const abortDownload = () => controller.abort(new Error("the download timed out"));
    const startMs = performance.now();
    let timer = setTimeout(abortDownload, REQUEST_TIMEOUT_MS);
    const parts: Uint8Array[] = [];
    let byteCount = 0;
    const write = (part: Uint8Array) => {
      byteCount += part.length;
      requireFileSize(url.href, byteCount, maximumByteCount);
      parts.push(part);
      const extensionMs = Math.min(byteCount * EXTENSION_MS_PER_BYTE, MAXIMUM_EXTENSION_MS);
      const excessMs = Math.max(0, performance.now() - startMs - extensionMs);
      clearTimeout(timer);
      timer = setTimeout(abortDownload, Math.max(0, REQUEST_TIMEOUT_MS - excessMs));
    };
    try {
      // Every file is authenticated by its content, so redirects are followed.
      const response = await this.fetch(url, {
        signal: controller.signal,
        headers: {
          "user-agent": `mixvote-verify/${version}`,
          // The checkpoint is the only file that changes.
          ...(url.pathname.endsWith("/checkpoint") && { "cache-control": "no-cache" }),
        },
      });
      await requireSuccess(url, response);
      await response.body?.pipeTo(new WritableStream({ write }));
      return Buffer.concat(parts);
    } finally {
      clearTimeout(timer);
    }
  }
}
