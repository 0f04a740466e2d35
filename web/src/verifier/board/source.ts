/** Untrusted copies of the static layout of docs/specification/log.md. */
import { readdir, readFile, realpath, stat } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { requireCheck, VerificationError } from "../../protocol/encoding";

const REQUEST_TIMEOUT_MS = 60_000;
const EXTENSION_MS_PER_BYTE = 1000 / 1024;
const MAXIMUM_EXTENSION_MS = 300_000;
const RETRY_DELAY_MS = 1000;
const MAXIMUM_ATTEMPT_COUNT = 10;

export interface BoardSource {
  /** Fails with `file.missing`, `file.size` or `file.unavailable`. */
  readFile(path: string, maximumByteCount: number): Promise<Uint8Array>;
  /** Absent if the source cannot list its files. */
  listFiles?(): Promise<string[]>;
}

function requireSize(path: string, byteCount: number, maximumByteCount: number): void {
  requireCheck(
    byteCount <= maximumByteCount,
    "file.size",
    `${path} exceeds ${maximumByteCount} bytes`,
  );
}

/** Follows symbolic links. A link without a target counts as a file. */
async function listDirectory(
  directory: string,
  prefix: string,
  ancestors: string[],
): Promise<string[]> {
  const realPath = await realpath(directory);
  if (ancestors.includes(realPath)) throw new Error(`${directory} is a cycle of symbolic links`);
  const paths: string[][] = [];
  for (const name of await readdir(directory)) {
    if (prefix + name === "lost+found") continue;
    const child = join(directory, name);
    const isDirectory = (await stat(child).catch(() => undefined))?.isDirectory();
    paths.push(
      isDirectory
        ? await listDirectory(child, `${prefix}${name}/`, [...ancestors, realPath])
        : [prefix + name],
    );
  }
  return paths.flat();
}

function openDirectory(directory: string): BoardSource {
  return {
    async readFile(path, maximumByteCount) {
      const file = join(directory, path);
      const reportError = (error: NodeJS.ErrnoException) => {
        const isMissing = error.code === "ENOENT" || error.code === "ENOTDIR";
        requireCheck(!isMissing, "file.missing", `${file} does not exist`);
        throw new VerificationError("file.unavailable", error.message);
      };
      const status = await stat(file).catch(reportError);
      requireCheck(status.isFile(), "file.missing", `${file} is not a regular file`);
      requireSize(file, status.size, maximumByteCount);
      return readFile(file).catch(reportError);
    },
    listFiles: () =>
      listDirectory(directory, "", []).catch((error: Error) => {
        throw new VerificationError("file.unavailable", error.message);
      }),
  };
}

/** Each received KiB extends the timeout by a second, so that a slow link completes the file. */
async function downloadWithTimeout(url: URL, maximumByteCount: number): Promise<Uint8Array> {
  const controller = new AbortController();
  const abortDownload = () => controller.abort(new Error("the download timed out"));
  const startMs = performance.now();
  let timer = setTimeout(abortDownload, REQUEST_TIMEOUT_MS);
  try {
    return await downloadFile(url, maximumByteCount, controller.signal, (byteCount) => {
      const extensionMs = Math.min(byteCount * EXTENSION_MS_PER_BYTE, MAXIMUM_EXTENSION_MS);
      const excessMs = Math.max(0, performance.now() - startMs - extensionMs);
      clearTimeout(timer);
      timer = setTimeout(abortDownload, Math.max(0, REQUEST_TIMEOUT_MS - excessMs));
    });
  } finally {
    clearTimeout(timer);
  }
}

async function downloadFile(
  url: URL,
  maximumByteCount: number,
  signal: AbortSignal,
  reportProgress: (byteCount: number) => void,
): Promise<Uint8Array> {
  const { status, body } = await fetch(url, { signal, redirect: "manual" });
  if (status !== 200) {
    await body?.cancel();
    const detail = `${url} has HTTP status ${status}`;
    if (status === 429 || status >= 500) throw new Error(`HTTP status ${status}`);
    throw new VerificationError(status === 404 ? "file.missing" : "file.unavailable", detail);
  }
  const parts: Uint8Array[] = [];
  let byteCount = 0;
  const write = (part: Uint8Array) => {
    byteCount += part.length;
    requireSize(url.href, byteCount, maximumByteCount);
    parts.push(part);
    reportProgress(byteCount);
  };
  await body?.pipeTo(new WritableStream({ write }));
  return Buffer.concat(parts);
}

/** Retries network errors and HTTP statuses 429 and 5xx. */
function openUrl(baseUrl: URL): BoardSource {
  return {
    async readFile(path, maximumByteCount) {
      const url = new URL(path, baseUrl);
      for (let attempt = 1; ; attempt++) {
        try {
          return await downloadWithTimeout(url, maximumByteCount);
        } catch (error) {
          if (error instanceof VerificationError) throw error;
          const cause = (error as Error).cause ?? error;
          requireCheck(
            attempt < MAXIMUM_ATTEMPT_COUNT,
            "file.unavailable",
            `${url} failed ${attempt} times: ${cause}`,
          );
          await sleep(RETRY_DELAY_MS);
        }
      }
    },
  };
}

/** `location` is a directory, or the HTTP or HTTPS URL of a replica or a static mirror. */
export function openSource(location: string): BoardSource {
  return /^https?:\/\//i.test(location)
    ? openUrl(new URL(location.replace(/\/?$/, "/")))
    : openDirectory(location);
}
