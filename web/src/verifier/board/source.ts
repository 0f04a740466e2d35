/** Untrusted copies of the static layout of docs/specification/log.md. */
import { readdir, readFile, realpath, stat } from "node:fs/promises";
import { join } from "node:path";
import { requireCheck, VerificationError } from "../../protocol/encoding";
import { requireFileSize } from "../limits";
import { Downloader } from "./downloader";

export interface BoardSource {
  /** Fails with `file.missing`, `file.size` or `file.unavailable`. */
  readFile(path: string, maximumByteCount: number): Promise<Uint8Array>;
  /** Absent if the source cannot list its files. */
  listFiles?(): Promise<string[]>;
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
  return /^https?:\/\//i.test(location)
    ? new Downloader(new URL(location.replace(/\/?$/, "/")))
    : openDirectory(location);
}
