/** The part of the voter's state that other tabs, or this tab after a reload, can read. */
import { type Ballot, decodeBallot } from "../../protocol/ballot";
import { hex } from "../../protocol/encoding";
import { accessStorage, type StorageArea } from "../storage";
import type { ExitNotice, ReceiptStep } from "./state";

const SESSION_KEY = "session";
const SNAPSHOT_KEY = "snapshot";
const PENDING_PREFIX = "pending/";

/** What a reload restores. It has no code, key or choice. */
export interface TabSnapshot {
  sessionId?: string;
  idleDeadlineMs?: number;
  progress: ExitNotice["ballot"];
  /** The hexadecimal entry of the ballot that is being sent. */
  entry?: string;
  receipt?: { text: string; source: ReceiptStep["source"] };
}

export class VoterStorage {
  constructor(
    private readonly deviceArea: StorageArea,
    private readonly tabArea: StorageArea,
  ) {}

  /** A sign-in or "stop" replaces the id, and "finish" deletes it. That clears every other tab. */
  readSessionId(): string | undefined {
    return this.deviceArea.readValues().get(SESSION_KEY);
  }

  writeSessionId(sessionId: string | undefined): void {
    this.deviceArea.writeValue(SESSION_KEY, sessionId);
  }

  readPendingBallots(): Ballot[] {
    return [...this.deviceArea.readValues()]
      .filter(([key]) => key.startsWith(PENDING_PREFIX))
      .flatMap(([, entry]) => accessStorage(() => decodeBallot(hex.decode(entry))) ?? []);
  }

  /** Each ballot has its own key, so that tabs do not overwrite each other's. */
  setPending({ hash, entry }: Ballot, isPending: boolean): void {
    this.deviceArea.writeValue(
      PENDING_PREFIX + hex.encode(hash),
      isPending ? hex.encode(entry) : undefined,
    );
  }

  readSnapshot(): TabSnapshot | undefined {
    return accessStorage(() => JSON.parse(this.tabArea.readValues().get(SNAPSHOT_KEY) ?? ""));
  }

  writeSnapshot(snapshot: TabSnapshot | undefined): void {
    this.tabArea.writeValue(SNAPSHOT_KEY, snapshot && JSON.stringify(snapshot));
  }
}
