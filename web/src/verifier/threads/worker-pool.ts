import { once } from "node:events";
import { type MessagePort, Worker } from "node:worker_threads";
import { VerificationError } from "../../protocol/encoding";
import {
  CURRENT_THREAD_RUNNER,
  SEGMENT_LENGTH,
  type TaskInput,
  type TaskName,
  type TaskResult,
  type TaskRunner,
} from "./tasks";

export const WORKER_HEAP_MIB = 2048;

/** Starts workers on demand. In a worker, `scriptUrl` must call `serveTasks`. */
export class WorkerPool implements TaskRunner {
  readonly segmentLength = SEGMENT_LENGTH;
  private readonly workers: Worker[] = [];
  private readonly idleWorkers: Worker[] = [];
  private readonly waiters: ((worker: Worker) => void)[] = [];
  private isClosed = false;

  constructor(
    private readonly scriptUrl: URL,
    readonly threadCount: number,
  ) {}

  async runTask<Name extends TaskName>(
    name: Name,
    input: TaskInput<Name>,
  ): Promise<TaskResult<Name>> {
    const worker = await this.acquireWorker();
    worker.postMessage({ name, input });
    const [{ result, failure }] = await once(worker, "message");
    const waiter = this.waiters.shift();
    if (waiter) waiter(worker);
    else this.idleWorkers.push(worker);
    if (failure) throw new VerificationError(failure.check, failure.detail);
    return result;
  }

  /** Abandons the unfinished tasks. */
  async close(): Promise<void> {
    this.isClosed = true;
    await Promise.all(this.workers.map((worker) => worker.terminate()));
  }

  private async acquireWorker(): Promise<Worker> {
    if (this.isClosed) throw new Error("the worker pool is closed");
    if (this.idleWorkers.length > 0) return this.idleWorkers.pop()!;
    if (this.workers.length === this.threadCount)
      return new Promise((resolve) => this.waiters.push(resolve));
    const worker = new Worker(this.scriptUrl, {
      resourceLimits: { maxOldGenerationSizeMb: WORKER_HEAP_MIB },
    });
    this.workers.push(worker);
    return worker;
  }
}

export function serveTasks(port: MessagePort): void {
  port.on("message", async ({ name, input }) => {
    try {
      port.postMessage({ result: await CURRENT_THREAD_RUNNER.runTask(name, input) });
    } catch (error) {
      if (!(error instanceof VerificationError)) throw error;
      port.postMessage({ failure: { check: error.check, detail: error.detail } });
    }
  });
}
