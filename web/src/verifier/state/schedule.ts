import { isUtf8 } from "node:buffer";
import {
  type ByteReader,
  concatBytes,
  decodeUtf8,
  encodeLabel,
  requireCheck,
} from "../../protocol/encoding";
import type { Election } from "../election";
import { isSignedByQuorum, readSignatures } from "../signatures";
import { parseEpochMs } from "../time";
import { type Clock, readTime } from "./clock";
import { requireCurrentValue } from "./counter";

const MAXIMUM_RESCHEDULE_COUNT = 1000;
const MAXIMUM_REASON_BYTE_COUNT = 1000;
const YEAR_10000_MS = Date.UTC(10_000, 0);

/** The polling times, and whether polls are open. */
export class Schedule {
  hasOpened = false;
  hasClosed = false;
  openingTime: number;
  closingTime: number;
  private rescheduleCount = 0;
  /** The time of the suspending tick, while polls are suspended. */
  suspendedTime?: number;
  private exactSuspendedTime = 0n;
  private windowEndUptime = 0;
  /** 0 without an embargo. */
  private embargoTime: number;

  constructor(
    private readonly election: Election,
    private readonly clock: Clock,
  ) {
    this.openingTime = parseEpochMs(election.manifest.opening_time);
    this.closingTime = parseEpochMs(election.manifest.closing_time);
    this.embargoTime = election.rules.embargoTime ? parseEpochMs(election.rules.embargoTime) : 0;
  }

  hasEmbargoEnded(): boolean {
    return this.clock.time >= this.embargoTime;
  }

  requireNotClosed(): void {
    requireCheck(!this.hasClosed, "polls_closed", "polls have closed");
  }

  requireOpen(): void {
    this.requireNotClosed();
    requireCheck(this.suspendedTime === undefined, "polls_suspended", "polls are suspended");
    requireCheck(this.hasOpened, "polls_not_open", "polls have not opened");
  }

  /** Follows the clock's tick, before the close. */
  applyTick(isKeyConfirmed: boolean): void {
    const { time, previousTime, uptime, gapMs } = this.clock;
    const { outageThresholdMs, suspensionWindowMs } = this.election.rules;
    if (this.suspendedTime !== undefined) {
      this.hasClosed = uptime >= this.windowEndUptime;
      return;
    }
    if (gapMs > outageThresholdMs) this.windowEndUptime = uptime + suspensionWindowMs;
    if (time < this.closingTime) {
      this.hasOpened ||= isKeyConfirmed && time >= this.openingTime;
    } else if (uptime < this.windowEndUptime && previousTime < this.closingTime) {
      this.suspendedTime = time;
      this.exactSuspendedTime = this.clock.exactTime;
    } else {
      this.hasClosed = true;
    }
  }

  applyReschedule(reader: ByteReader): void {
    const startOffset = reader.offset;
    const sequenceNumber = reader.readUint(4);
    const openingTime = reader.readUint(8);
    const closingTime = reader.readUint(8);
    requireCheck(
      sequenceNumber < MAXIMUM_RESCHEDULE_COUNT &&
        openingTime <= closingTime &&
        closingTime < YEAR_10000_MS,
      "encoding",
      `reschedule ${sequenceNumber} with polling times ${openingTime} to ${closingTime} is out of range`,
    );
    this.verifyQuorum("reschedule", reader, startOffset);
    this.requireNotClosed();
    requireCurrentValue("sequence number", sequenceNumber, this.rescheduleCount);
    const { rehearsal } = this.election.manifest;
    const delayMs = openingTime - this.openingTime;
    const extensionMs = closingTime - this.closingTime;
    const mayMoveOpening =
      this.election.rules.hasCourtOrders && delayMs > 0 && delayMs <= extensionMs;
    const isPostponement = extensionMs > 0 && (delayMs === 0 || mayMoveOpening);
    requireCheck(
      isPostponement || rehearsal,
      "invalid_content",
      `polling times ${openingTime} to ${closingTime} cannot replace ${this.openingTime} to ${this.closingTime}`,
    );
    requireCheck(rehearsal || delayMs === 0 || !this.hasOpened, "obsolete", "polls have opened");
    const hasPassed = closingTime <= this.clock.time;
    requireCheck(rehearsal || !hasPassed, "obsolete", `the closing time ${closingTime} has passed`);
    if (this.embargoTime > 0) this.embargoTime += Math.max(0, extensionMs);
    this.rescheduleCount++;
    this.openingTime = openingTime;
    this.closingTime = closingTime;
    this.hasClosed = hasPassed && this.suspendedTime !== undefined;
    this.suspendedTime = undefined;
  }

  applyCloseConfirmation(reader: ByteReader): void {
    const startOffset = reader.offset;
    const tickTime = readTime(reader);
    this.verifyQuorum("close-confirmation", reader, startOffset);
    this.requireNotClosed();
    requireCheck(
      this.suspendedTime !== undefined && tickTime === this.exactSuspendedTime,
      tickTime > this.clock.exactTime ? "premature" : "obsolete",
      `no current suspension began at ${tickTime}`,
    );
    this.hasClosed = true;
  }

  applyEmbargoExtension(reader: ByteReader, isObsolete: boolean): void {
    const startOffset = reader.offset;
    const embargoTime = Number(readTime(reader));
    this.verifyQuorum("embargo-extension", reader, startOffset);
    requireCheck(!isObsolete, "obsolete", "the embargo has ended");
    const { hasCourtOrders } = this.election.rules;
    requireCheck(
      (this.embargoTime > 0 || hasCourtOrders) && embargoTime < YEAR_10000_MS,
      "invalid_content",
      "the election has no embargo, or the time is after the year 9999",
    );
    requireCheck(
      embargoTime > this.embargoTime,
      "obsolete",
      `the embargo already lasts until ${this.embargoTime}`,
    );
    requireCheck(
      !hasCourtOrders || embargoTime > this.clock.time,
      "obsolete",
      `the embargo time ${embargoTime} has passed`,
    );
    this.embargoTime = embargoTime;
  }

  applyCancellation(reader: ByteReader, isObsolete: boolean): void {
    const startOffset = reader.offset;
    const reason = reader.readBytes(reader.readUint(2));
    requireCheck(
      reason.length <= MAXIMUM_REASON_BYTE_COUNT &&
        isUtf8(reason) &&
        /^\P{Cc}+$/u.test(decodeUtf8(reason)),
      "encoding",
      `expected a reason of 1 to ${MAXIMUM_REASON_BYTE_COUNT} bytes of UTF-8 without a control character`,
    );
    this.verifyQuorum("cancellation", reader, startOffset);
    requireCheck(
      !isObsolete,
      "obsolete",
      "the election has an outcome, or its decryption has begun",
    );
    this.hasClosed = true;
  }

  /** Reads the signatures that end the entry, which cover its bytes from `startOffset`. */
  private verifyQuorum(label: string, reader: ByteReader, startOffset: number): void {
    const { election } = this;
    const message = concatBytes(
      encodeLabel(label),
      election.id,
      reader.copyBytesSince(startOffset),
    );
    const signatures = readSignatures(reader);
    reader.requireEnd();
    requireCheck(
      isSignedByQuorum(election, signatures, message),
      "invalid_signature",
      `reschedule.signature: no quorum has signed the ${label} entry`,
    );
  }
}
