/** Untrusted copies of the static layout of docs/specification/log.md. */
import { readdir, readFile, realpath, stat } from "node:fs/promises";
import { join } from "node:path";
import { requireCheck, VerificationError } from "../../protocol/encoding";
import { requireFileSize } from "../limits";
import { type Decoder, Downloader } from "./downloader";

export interface BoardSource {
  /** Fails with `file.missing`, `file.size` or `file.unavailable`. */
  readFile(path: string, maximumByteCount: number): Promise<Uint8Array>;
  /** Present if the source reads a file again when `decode` refuses it. */
  decodeFile?<T>(path: string, maximumByteCount: number, decode: Decoder<T>): Promise<T>;
  /** Absent if the source cannot list its files. */
  listFiles?(): Promise<string[]>;
}

export async function decodeFile<T>(
  source: BoardSource,
  path: string,
  maximumByteCount: number,
  decode: Decoder<T>,
): Promise<T> {
  return source.decodeFile
    ? source.decodeFile(path, maximumByteCount, decode)
    : decode(await source.readFile(path, maximumByteCount));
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
      requireFileSize(file, status.size, maximumByteCount);
      return readFile(file).catch(reportError);
    },
    listFiles: () =>
      listDirectory(directory, "", []).catch((error: Error) => {
        throw new VerificationError("file.unavailable", error.message);
      }),
  };
}

/** `location` is a directory, or the HTTP or HTTPS URL of a replica or a static mirror. */
export function openSource(location: string): BoardSource {
  if (!/^https?:\/\//i.test(location)) return openDirectory(location);
  const url = new URL(location.replace(/\/?$/, "/"));
  // Reports and errors repeat a URL, so this one omits the password.
  if (url.href !== url.origin + url.pathname) {
    throw new Error("SOURCE has a user name, a password, a query or a fragment, expected none");
  }
  return new Downloader(url);
}
