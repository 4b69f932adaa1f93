// One gateway's connections, and one try of a request. Every failure is a `TollgateError`.

import { addAbortListener } from "node:events";
import type { SecureContext } from "node:tls";
import { type Dispatcher, Pool } from "undici";
import type * as z from "zod";
import { problem } from "./answers.js";
import type { Deadline } from "./deadline.js";
import { invalidInput, TollgateError } from "./error.js";
import { type Turn, Turns } from "./turns.js";

const CONNECT_TIMEOUT_MS = 3000;
/** Longer than a gateway waits for a shard, and than the gap between a stream's heartbeats. */
export const SILENCE_MAX_MS = 15_000;
/** The longest that a timer can wait. */
const TIMER_MAX_MS = 2 ** 31 - 1;

/** A wrong certificate or protocol, which waiting does not mend. */
const LASTING_FAULT = /^(ERR_SSL_|ERR_TLS_|HPE_|UNABLE_TO_)|CERT|HTTPParserError/;

export interface Request<T> {
  method: "GET" | "POST" | "PATCH" | "DELETE";
  path: string;
  query?: Record<string, string | number | undefined>;
  body?: string;
  answer: z.ZodType<T>;
  /** Whether it asks the gateway to wait for something. */
  waits?: boolean;
  /** Whether its work grows with the ledger, so that only the deadline ends a try. */
  isSlow?: boolean;
  /** Whether the answer is for this request. */
  matches?: (answer: T) => boolean;
  /** Whether the answer only says to ask again. */
  putsOff?: (answer: T) => boolean;
}

/** What ties one try to the others of its request. */
export interface Rivals {
  /** Fires once another has been answered. */
  lost: AbortSignal;
  /** Call it once if this try is slow, and go on waiting. */
  onSlow: () => void;
}

/** How far a request had come when it failed. */
type Progress = "unsent" | "written" | "answering";

interface Response {
  status: number;
  headers: Record<string, string | string[] | undefined>;
  chunks: Buffer[];
}

export class Gateway {
  /** `host:port`, as a `Tollgate-Leader` header writes it. */
  readonly address: string;
  readonly #url: URL;
  readonly #headers: Record<string, string>;
  /** It has no limit, because it would keep requests in its queue after their calls had ended. */
  readonly #pool: Pool;
  readonly #turns = new Turns();
  /** Lookups that wait have their own turns, so that they never keep a payment waiting. */
  readonly #turnsToWait = new Turns();
  #answeredAt = -Infinity;

  constructor(url: string, token: string, secureContext: SecureContext) {
    const parsed = URL.canParse(url) ? new URL(url) : undefined;
    if (!parsed || !["http:", "https:"].includes(parsed.protocol)) {
      throw invalidInput("a gateway's URL must begin with http:// or https://");
    }
    this.#url = parsed;
    this.address = `${parsed.hostname}:${parsed.port || (parsed.protocol === "https:" ? 443 : 80)}`;
    this.#headers = {
      "content-type": "application/json",
      ...(token && { authorization: `Bearer ${token}` }),
    };
    const options = {
      connect: { secureContext, timeout: CONNECT_TIMEOUT_MS },
      autoSelectFamily: true,
      headersTimeout: SILENCE_MAX_MS,
      bodyTimeout: SILENCE_MAX_MS,
      keepAliveTimeout: 30_000,
    };
    this.#pool = new Pool(parsed.origin, options);
  }

  /**
   * Gives up at the deadline. Once the gateway has answered nobody for `patienceMs`, it tells its
   * `rivals`, or gives up if it has none.
   */
  async send<T>(
    request: Request<T>,
    deadline: Deadline,
    patienceMs: number,
    rivals?: Rivals,
  ): Promise<{ answer: T; hint: string }> {
    const response = await this.#exchange(request, deadline, patienceMs, rivals);
    if (response.status !== 200) throw this.#refusal(response);
    const answer = this.decode(request.answer, Buffer.concat(response.chunks).toString());
    if (request.matches?.(answer) === false) throw this.#foreign("the answer to another request");
    return { answer, hint: String(response.headers["tollgate-leader"]) };
  }

  /** The bytes of an event stream, for as long as it lasts. */
  async *stream(query: Request<unknown>["query"], signal: AbortSignal): AsyncGenerator<Buffer> {
    let progress: Progress = "written";
    try {
      const options = this.#options({ method: "GET", path: "/v1/events", ...(query && { query }) });
      const opening = this.#pool.request({ ...options, signal });
      const { statusCode: status, headers, body } = await untilAborted(opening, signal);
      progress = "answering";
      if (status !== 200 || !String(headers["content-type"]).startsWith("text/event-stream")) {
        throw this.#refusal({ status, headers, chunks: [Buffer.from(await body.arrayBuffer())] });
      }
      yield* body as AsyncIterable<Buffer>;
    } catch (error) {
      throw error instanceof TollgateError ? error : this.#failure(error as Error, progress);
    }
  }

  decode<T>(schema: z.ZodType<T>, json: string): T {
    try {
      return schema.parse(JSON.parse(json));
    } catch (cause) {
      throw this.#foreign("an answer that is not Tollgate's", { cause });
    }
  }

  async close(): Promise<void> {
    await this.#pool.destroy();
  }

  // This uses the dispatch API, since only that says whether a failed request was ever written.
  #exchange<T>(
    request: Request<T>,
    deadline: Deadline,
    patienceMs: number,
    rivals: Rivals | undefined,
  ): Promise<Response> {
    return new Promise((resolve, reject) => {
      const { signal } = deadline;
      const [turns, queuedAt] = [
        request.waits ? this.#turnsToWait : this.#turns,
        performance.now(),
      ];
      const response: Response = { status: 0, headers: {}, chunks: [] };
      let written: Dispatcher.DispatchController | undefined;
      let failure: Error | undefined;
      const longestMs = request.isSlow ? TIMER_MAX_MS : SILENCE_MAX_MS;
      let onSlow = patienceMs < longestMs ? rivals?.onSlow : undefined;
      if (request.isSlow && !onSlow) patienceMs = longestMs;

      const release = (): void => {
        clearTimeout(timer);
        listener?.[Symbol.dispose]();
        turns.leaveQueue(start);
      };
      const fail = (cause: Error): void => {
        if (failure) return;
        failure = cause;
        release();
        const progress = response.status ? "answering" : written ? "written" : "unsent";
        reject(this.#failure(cause, progress, signal));
        written?.abort(cause);
      };
      const abort = (): void => {
        fail(new Error("the call was aborted", { cause: signal?.reason }));
      };
      const checkTime = (): void => {
        const leftMs = Math.min(deadline.leftMs, this.#answeredAt + patienceMs - performance.now());
        if (leftMs > 0) timer = setTimeout(checkTime, leftMs);
        else if (onSlow && deadline.leftMs > 0) {
          onSlow();
          onSlow = undefined;
          timer = setTimeout(checkTime, Math.min(deadline.leftMs, longestMs - patienceMs));
          patienceMs = longestMs;
        } else fail(new Error("there was no answer in time"));
      };
      const start = (turn: Turn): void => {
        // A call that ends in flight costs a connection. Behind a long queue every call would.
        const waitedMs = performance.now() - queuedAt;
        const patienceLeftMs = this.#answeredAt < queuedAt ? patienceMs - waitedMs : Infinity;
        if (Math.min(deadline.leftMs, patienceLeftMs) < Math.min(waitedMs, CONNECT_TIMEOUT_MS)) {
          fail(new Error("too little time was left when a connection became free"));
          turn.end();
          return;
        }
        this.#pool.dispatch(this.#options(request), {
          onRequestStart: (controller) => {
            // The caller has been told that it had no effect, so it must never be written.
            if (failure) {
              controller.abort(failure);
              return;
            }
            written = controller;
            turn.noteWritten();
          },
          onResponseStart: (_, status, headers) => Object.assign(response, { status, headers }),
          onResponseData: (_, chunk) => response.chunks.push(chunk),
          onResponseEnd: () => {
            this.#answeredAt = performance.now();
            turn.end();
            release();
            resolve(response);
          },
          onResponseError: (_, cause) => {
            turn.end();
            fail(cause);
          },
        });
      };
      let timer = setTimeout(checkTime, Math.max(0, Math.min(deadline.leftMs, patienceMs)));
      const listener = signal && addAbortListener(signal, abort);
      rivals?.lost.addEventListener("abort", abort);
      if (signal?.aborted) abort();
      else turns.enqueue(start);
    });
  }

  #options(
    request: Pick<Request<unknown>, "method" | "path" | "query" | "body" | "isSlow">,
  ): Dispatcher.DispatchOptions {
    const { method, path, query, body = null } = request;
    const given = query && Object.entries(query).filter(([, value]) => value !== undefined);
    return {
      method,
      path: this.#url.pathname.replace(/\/$/, "") + path,
      headers: this.#headers,
      body,
      ...(request.isSlow && { headersTimeout: 0 }),
      ...(given && { query: Object.fromEntries(given) }),
    };
  }

  #failure(cause: NodeJS.ErrnoException, progress: Progress, signal?: AbortSignal): TollgateError {
    let code = "unreachable";
    if (signal?.aborted || this.#pool.destroyed) code = "aborted";
    else if (progress !== "answering" && LASTING_FAULT.test(cause.code ?? cause.name))
      code = "bad_gateway";
    const detail = `${this.#url.origin}: ${cause.message || String(cause.code)}`;
    return new TollgateError(
      { code, detail, effect: progress === "unsent" ? "none" : "unknown" },
      { cause },
    );
  }

  #refusal({ status, headers, chunks }: Response): TollgateError {
    if (String(headers["content-type"]).startsWith("application/problem+json")) {
      try {
        return new TollgateError(this.decode(problem, Buffer.concat(chunks).toString()));
      } catch {
        // Proxies use this type too.
      }
    }
    // This is a proxy's answer, which proves nothing. A redirect could draw the token elsewhere.
    const code = status >= 500 || status === 408 || status === 429 ? "unreachable" : "bad_gateway";
    const redirect = headers.location ? `, a redirect to ${String(headers.location)}` : "";
    const detail = `${this.#url.origin} answered HTTP ${status}${redirect}, and not as Tollgate does`;
    return new TollgateError({ code, detail, status });
  }

  #foreign(what: string, options?: ErrorOptions): TollgateError {
    const detail = `${this.#url.origin} sent ${what}`;
    return new TollgateError({ code: "bad_gateway", detail }, options);
  }
}

/** The HTTP library notices an abort only once it has connected. */
function untilAborted<T>(promise: Promise<T>, signal: AbortSignal): Promise<T> {
  return new Promise((resolve, reject) => {
    const listener = addAbortListener(signal, () => {
      reject(new Error("there was no answer in time"));
    });
    void promise.then(resolve, reject).finally(listener[Symbol.dispose]);
  });
}
