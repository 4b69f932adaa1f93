import { setTimeout as sleep } from "node:timers/promises";

/** When a call must end, and the pauses between its tries, which double up to a second. */
export class Deadline {
  readonly startMs = performance.now();
  readonly #end: number;
  #pauseMs = 50;

  constructor(
    readonly totalMs: number,
    readonly signal: AbortSignal | undefined,
  ) {
    this.#end = this.startMs + totalMs;
  }

  get leftMs(): number {
    return this.#end - performance.now();
  }

  /** Waits before another try. Returns false at once if there is no time for one. */
  async pause(): Promise<boolean> {
    const pauseMs = this.#pauseMs * (1 + Math.random() / 2);
    this.#pauseMs = Math.min(1000, 2 * this.#pauseMs);
    if (pauseMs >= this.leftMs) return false;
    // The next try reports an abort.
    await sleep(pauseMs, undefined, { signal: this.signal }).catch(() => undefined);
    return true;
  }
}
