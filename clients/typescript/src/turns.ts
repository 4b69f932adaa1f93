// Each request in flight has a connection to itself, so many calls must take turns. A few requests
// keep the event loop busy, unless they are slow. So a slow one makes room for another, and calls
// that wait for a dead shard do not keep others from their turn.

const IN_FLIGHT_USUAL = 128;
const IN_FLIGHT_MAX = 4096;
/** Connecting does not count, because handshakes slow each other down. */
const SLOW_MS = 100;

export interface Turn {
  noteWritten(): void;
  /** Call it once, when the request has left its connection. */
  end(): void;
}

type Start = (turn: Turn) => void;

export class Turns {
  readonly #queue = new Set<Start>();
  /** A set's iterator sees later additions, as long as it is never run to its end. */
  readonly #oldest = this.#queue.values();
  #inFlight = 0;
  #slow = 0;

  /** Calls `start` when its turn has come, which may be at once. */
  enqueue(start: Start): void {
    this.#queue.add(start);
    this.#admit();
  }

  leaveQueue(start: Start): void {
    this.#queue.delete(start);
  }

  #admit(): void {
    while (this.#inFlight < Math.min(IN_FLIGHT_USUAL + this.#slow, IN_FLIGHT_MAX)) {
      const start = this.#queue.size > 0 && this.#oldest.next().value;
      if (!start) return;
      this.#queue.delete(start);
      start(this.#newTurn());
    }
  }

  #newTurn(): Turn {
    let timer: NodeJS.Timeout | undefined;
    let isSlow = false;
    this.#inFlight++;
    return {
      noteWritten: () => {
        timer ??= setTimeout(() => {
          isSlow = true;
          this.#slow++;
          this.#admit();
        }, SLOW_MS);
      },
      end: () => {
        clearTimeout(timer);
        // By then the HTTP library can use the connection again.
        setImmediate(() => {
          this.#inFlight--;
          if (isSlow) this.#slow--;
          this.#admit();
        });
      },
    };
  }
}
