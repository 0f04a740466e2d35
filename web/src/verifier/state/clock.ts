import { type ByteReader, requireCheck } from "../../protocol/encoding";

export function readTime(reader: ByteReader): bigint {
  const time = Buffer.from(reader.readBytes(8)).readBigInt64BE();
  requireCheck(time >= 0n, "encoding", "the time is not below 2^63");
  return time;
}

/** The board time and the uptime, in milliseconds. */
export class Clock {
  private hasStarted = false;
  uptime = 0;
  /** The distance between the last two ticks. */
  gapMs = 0;
  previousTime = 0;
  exactTime = 0n;

  constructor(private readonly maximumTickGapMs: number) {}

  /** Rounded above 2^53, which is after every closing time. */
  get time(): number {
    return Number(this.exactTime);
  }

  /** Returns the uptime that the tick adds. */
  applyTick(time: bigint): number {
    const gapMs = Number(time - this.exactTime);
    requireCheck(
      gapMs >= 0,
      "obsolete",
      `tick time ${time} is before the board time ${this.exactTime}`,
    );
    this.gapMs = this.hasStarted ? gapMs : 0;
    const addedUptime = Math.min(this.gapMs, this.maximumTickGapMs);
    this.previousTime = this.time;
    this.hasStarted = true;
    this.exactTime = time;
    this.uptime += addedUptime;
    return addedUptime;
  }
}
