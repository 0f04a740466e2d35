/** Reads a log from its tiles and entry bundles: docs/specification/log.md. */
import { MAXIMUM_NOTE_BYTE_COUNT } from "../../protocol/checkpoint";
import {
  ByteReader,
  concatBytes,
  decodeUtf8,
  encodeUint,
  equalBytes,
  HASH_BYTE_COUNT,
  requireCheck,
} from "../../protocol/encoding";
import {
  EMPTY_TREE,
  getLeftSize,
  hashChildren,
  hashLeaf,
  type TreeHead,
} from "../../protocol/merkle";
import { findFailure } from "../failure";
import { decodeRecords } from "../math/points";
import { type BoardSource, decodeFile } from "./source";

const TILE_WIDTH = 256;
const MAXIMUM_ENTRY_BYTE_COUNT = 65_535;
const PARTIAL_TILE_PATH = /^tile\/(entries|\d)\/([x\d/]+)\.p\/([1-9]\d*)$/;

interface TileFile {
  path: string;
  fileWidth: number;
  bytes: Uint8Array;
}

export function formatTilePath(level: number | "entries", index: number, width: number): string {
  const digits = String(index);
  const groups = digits.padStart(3 * Math.ceil(digits.length / 3), "0");
  return `tile/${level}/${groups.replace(/\d{3}(?=\d)/g, "x$&/")}${width < TILE_WIDTH ? `.p/${width}` : ""}`;
}

function computeTileWidth(level: number, index: number, logSize: number): number {
  return Math.min(TILE_WIDTH, Math.floor(logSize / TILE_WIDTH ** level) - index * TILE_WIDTH);
}

/** The size only selects a file, so it needs no signature. */
async function readLogSize(source: BoardSource): Promise<number> {
  const note = await source.readFile("checkpoint", MAXIMUM_NOTE_BYTE_COUNT);
  return Number.parseInt(decodeUtf8(note).split("\n")[1] ?? "", 10);
}

function computeSubtreeRoot(hashes: Uint8Array[]): Uint8Array {
  if (hashes.length === 1) return hashes[0]!;
  const leftSize = getLeftSize(hashes.length);
  return hashChildren(
    computeSubtreeRoot(hashes.slice(0, leftSize)),
    computeSubtreeRoot(hashes.slice(leftSize)),
  );
}

function decodeHashes({ path, fileWidth, bytes }: TileFile): Uint8Array[] {
  const byteCount = fileWidth * HASH_BYTE_COUNT;
  requireCheck(
    bytes.length === byteCount,
    "log.tile",
    `${path} has ${bytes.length} bytes, expected ${byteCount}`,
  );
  return decodeRecords(bytes, (reader) => reader.readHash());
}

/** Returns the leading entries, which must have the leaf hashes `hashes`. */
function decodeBundle({ path, fileWidth, bytes }: TileFile, hashes: Uint8Array[]): Uint8Array[] {
  const reader = new ByteReader(bytes);
  const entries: Uint8Array[] = [];
  const failure = findFailure(() => {
    for (const hash of hashes) {
      const entry = reader.readBytes(reader.readUint(2));
      requireCheck(
        equalBytes(hashLeaf(entry), hash),
        "log.bundle",
        `entry ${entries.length} does not match its leaf hash`,
      );
      entries.push(entry);
    }
    if (fileWidth === hashes.length) reader.requireEnd();
  });
  requireCheck(!failure, "log.bundle", `${path}: ${failure?.detail}`);
  return entries;
}

/** Every hash and entry that an instance returns is authenticated by the checkpoint. */
export class TiledLog {
  /** Partial tiles are read once, because only `open` compares them with the checkpoint. */
  private readonly partialTiles = new Map<number, Uint8Array[]>();
  private readonly latestFullTiles = new Map<number, { index: number; hashes: Uint8Array[] }>();

  private constructor(
    private readonly source: BoardSource,
    readonly size: number,
  ) {}

  static async open(source: BoardSource, { size, root }: TreeHead): Promise<TiledLog> {
    const log = new TiledLog(source, size);
    const actualRoot = await log.computeRoot(size);
    const paths = [...log.partialTiles].map(([level, hashes]) =>
      formatTilePath(level, Math.floor(size / TILE_WIDTH ** (level + 1)), hashes.length),
    );
    requireCheck(
      equalBytes(actualRoot, root),
      "log.root",
      `the partial tiles (${paths.join(", ")}) do not give the checkpoint's root`,
    );
    return log;
  }

  /** Returns the root of the first `prefixSize` entries. */
  async computeRoot(prefixSize: number): Promise<Uint8Array> {
    let lowerRoots: Uint8Array[] = [];
    for (let level = 0; prefixSize >= TILE_WIDTH ** level; level++) {
      const nodeCount = Math.floor(prefixSize / TILE_WIDTH ** level);
      const width = nodeCount % TILE_WIDTH;
      if (width === 0) continue;
      const hashes = await this.readTile(level, Math.floor(nodeCount / TILE_WIDTH));
      lowerRoots = [computeSubtreeRoot([...hashes.slice(0, width), ...lowerRoots])];
    }
    return lowerRoots[0] ?? EMPTY_TREE.root;
  }

  async readLeafHash(logIndex: number): Promise<Uint8Array> {
    return (await this.readTile(0, Math.floor(logIndex / TILE_WIDTH)))[logIndex % TILE_WIDTH]!;
  }

  *listPaths(): Generator<string> {
    for (let level = 0; this.size >= TILE_WIDTH ** level; level++) {
      for (let index = 0; this.getTileWidth(level, index) > 0; index++) {
        const width = this.getTileWidth(level, index);
        yield formatTilePath(level, index, width);
        if (level === 0) yield formatTilePath("entries", index, width);
      }
    }
  }

  async *readEntries(): AsyncGenerator<{ logIndex: number; entry: Uint8Array; hash: Uint8Array }> {
    for (let index = 0; index * TILE_WIDTH < this.size; index++) {
      const hashes = await this.readTile(0, index);
      const entries = await this.readBundle(index, hashes);
      yield* entries.map((entry, offset) => ({
        logIndex: index * TILE_WIDTH + offset,
        entry,
        hash: hashes[offset]!,
      }));
    }
  }

  /** Returns the authenticated content of `path`, if it names a partial tile or bundle in this log. */
  async computePartialTile(path: string): Promise<Uint8Array | undefined> {
    const [, levelName, groups = "", digits] = PARTIAL_TILE_PATH.exec(path) ?? [];
    if (!levelName) return undefined;
    const isBundle = levelName === "entries";
    const level = isBundle ? 0 : Number(levelName);
    const index = Number(groups.replace(/\D/g, ""));
    const width = Number(digits);
    const isCanonical = path === formatTilePath(isBundle ? "entries" : level, index, width);
    if (!isCanonical || width > this.getTileWidth(level, index)) return undefined;
    const hashes = await this.readTile(level, index);
    if (!isBundle) return concatBytes(...hashes.slice(0, width));
    const entries = (await this.readBundle(index, hashes)).slice(0, width);
    return concatBytes(...entries.flatMap((entry) => [encodeUint(entry.length, 2), entry]));
  }

  /**
   * Reads a tile's file, or else the full one or that of the source's present checkpoint. An update
   * of a mirror can delete the partial tiles of the checkpoint that was fetched.
   */
  private async readTileFile<T>(
    level: number | "entries",
    index: number,
    width: number,
    decode: (file: TileFile) => T,
  ): Promise<T> {
    const itemByteCount = level === "entries" ? 2 + MAXIMUM_ENTRY_BYTE_COUNT : HASH_BYTE_COUNT;
    const readWidth = (fileWidth: number) => {
      const path = formatTilePath(level, index, fileWidth);
      return decodeFile(this.source, path, fileWidth * itemByteCount, (bytes) =>
        decode({ path, fileWidth, bytes }),
      );
    };
    try {
      return await readWidth(width);
    } catch (failure) {
      if (width === TILE_WIDTH) throw failure;
      return readWidth(TILE_WIDTH)
        .catch(async () => {
          const logSize = await readLogSize(this.source);
          const presentWidth = computeTileWidth(level === "entries" ? 0 : level, index, logSize);
          return presentWidth > width ? readWidth(presentWidth) : Promise.reject(failure);
        })
        .catch(() => Promise.reject(failure));
    }
  }

  private readBundle(index: number, hashes: Uint8Array[]): Promise<Uint8Array[]> {
    return this.readTileFile("entries", index, hashes.length, (file) => decodeBundle(file, hashes));
  }

  private getTileWidth(level: number, index: number): number {
    return computeTileWidth(level, index, this.size);
  }

  private async readTile(level: number, index: number): Promise<Uint8Array[]> {
    const width = this.getTileWidth(level, index);
    if (width < TILE_WIDTH) {
      const hashes = this.partialTiles.get(level) ?? (await this.readHashes(level, index, width));
      this.partialTiles.set(level, hashes);
      return hashes;
    }
    const latestTile = this.latestFullTiles.get(level);
    if (latestTile?.index === index) return latestTile.hashes;
    const parentHashes = await this.readTile(level + 1, Math.floor(index / TILE_WIDTH));
    const hashes = await this.readHashes(level, index, TILE_WIDTH);
    requireCheck(
      equalBytes(computeSubtreeRoot(hashes), parentHashes[index % TILE_WIDTH]!),
      "log.tile",
      `${formatTilePath(level, index, TILE_WIDTH)} does not match its parent tile`,
    );
    this.latestFullTiles.set(level, { index, hashes });
    return hashes;
  }

  private async readHashes(level: number, index: number, width: number): Promise<Uint8Array[]> {
    return (await this.readTileFile(level, index, width, decodeHashes)).slice(0, width);
  }
}
