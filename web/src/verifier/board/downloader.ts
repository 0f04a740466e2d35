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

/** Decodes and authenticates a file, or throws a `VerificationError`. */
export type Decoder<T> = (bytes: Uint8Array) => T;

/** The download has used up its attempts. */
class ExhaustedAttemptsError extends VerificationError {}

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

/** Binary files can start with any byte. */
function hasExpectedSyntax(path: string, bytes: Uint8Array): boolean {
  if (path === "checkpoint") return !/^\s*</.test(Buffer.from(bytes).toString());
  try {
    return path !== "manifest.json" || JSON.parse(Buffer.from(bytes).toString()) instanceof Object;
  } catch {
    return false;
  }
}

export class Downloader {
  private fetch: Fetch;
  private skippedAddressCount = 0;
  private completedCount = 0;

  constructor(private readonly baseUrl: URL) {
    setDefaultAutoSelectFamilyAttemptTimeout(ADDRESS_TIMEOUT_MS);
    this.fetch = createFetch(0);
  }

  readFile(path: string, maximumByteCount: number): Promise<Uint8Array> {
    return this.decodeFile(path, maximumByteCount, (bytes) => bytes);
  }

  /** A cache may hold an error or a truncated body, so a failed file is revalidated once. */
  async decodeFile<T>(path: string, maximumByteCount: number, decode: Decoder<T>): Promise<T> {
    const url = new URL(path, this.baseUrl);
    const download = async (revalidates: boolean) => {
      const bytes = await this.downloadWithRetries(url, maximumByteCount, revalidates);
      requireCheck(
        hasExpectedSyntax(path, bytes),
        "file.unavailable",
        `${url} is truncated, or an HTML page as from a firewall or a login`,
      );
      return decode(bytes);
    };
    // The checkpoint is the only file that changes.
    return download(path === "checkpoint").catch((error: unknown) => {
      if (error instanceof ExhaustedAttemptsError || !(error instanceof VerificationError))
        throw error;
      return download(true);
    });
  }

  /** Retries network errors and transient statuses. */
  private async downloadWithRetries(
    url: URL,
    maximumByteCount: number,
    revalidates: boolean,
  ): Promise<Uint8Array> {
    let earlierCompletedCount = this.completedCount;
    for (let failureCount = 1; ; failureCount++) {
      const { skippedAddressCount } = this;
      try {
        const bytes = await this.downloadWithTimeout(url, maximumByteCount, revalidates);
        this.completedCount++;
        return bytes;
      } catch (error) {
        if (error instanceof VerificationError) throw error;
        // A port forwarder accepts connections for a dead server.
        if (
          !(error instanceof TransientStatusError) &&
          skippedAddressCount === this.skippedAddressCount
        ) {
          this.fetch = createFetch(++this.skippedAddressCount);
        }
        const { status, retryAfterMs = 0 }: Partial<TransientStatusError> =
          error instanceof TransientStatusError ? error : {};
        // A rate limit that this program's other downloads have used up is no fault of the source.
        if (status === 429 && this.completedCount > earlierCompletedCount) failureCount = 1;
        earlierCompletedCount = this.completedCount;
        if (failureCount === MAXIMUM_ATTEMPT_COUNT) {
          const detail = `${url} failed ${failureCount} times: ${describeCause(error)}`;
          throw new ExhaustedAttemptsError("file.unavailable", detail);
        }
        // Without Retry-After, doubling outlasts a rate limit's window.
        const backoffMs =
          MINIMUM_RETRY_DELAY_MS * (status === 429 && !retryAfterMs ? 2 ** (failureCount - 1) : 1);
        const delayMs = Math.min(Math.max(backoffMs, retryAfterMs), MAXIMUM_RETRY_DELAY_MS);
        await new Promise((resolve) => setTimeout(resolve, delayMs));
      }
    }
  }

  /** Each received KiB extends the timeout by a second, so that a slow link completes the file. */
  private async downloadWithTimeout(
    url: URL,
    maximumByteCount: number,
    revalidates: boolean,
  ): Promise<Uint8Array> {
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
          ...(revalidates && { "cache-control": "no-cache" }),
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
