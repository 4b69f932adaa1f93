// The event stream, resumed from its last cursor whenever a connection ends.

import { setMaxListeners } from "node:events";
import { createParser, type EventSourceMessage } from "eventsource-parser";
import * as answers from "./answers.js";
import type { StreamEvent, TransferEvent } from "./answers.js";
import { Deadline } from "./deadline.js";
import { caught, TollgateError } from "./error.js";
import type { Gateway, Rivals } from "./gateway.js";
import type { Whole } from "./requests.js";
import { type Router, SEARCH_MS } from "./router.js";

export interface EventOptions {
  /** Only this wallet's events. */
  wallet?: Whole | undefined;
  /** Only this shard's events. */
  shard?: number | undefined;
  /** Of the events about transfers, only these. `any_credit` is all that raise a final balance. */
  types?:
    | readonly (
        | (TransferEvent | answers.FreezeEvent | answers.LifecycleEvent)["type"]
        | "bounded"
        | "run"
        | "any_credit"
        | "any_debit"
      )[]
    | undefined;
  /** An event's `cursor`, or "start" for the oldest event kept. Without it the stream starts now. */
  cursor?: string | undefined;
  /** Ends the stream. */
  signal?: AbortSignal | undefined;
}

const ENDS_OF_PENDING = ["credited", "completed", "withdrawn", "reverted"];
const KNOWN_TYPES = [
  ...answers.transferEvent.shape.type.options,
  ...answers.freezeEvent.shape.type.options,
  ...answers.lifecycleEvent.shape.type.options,
  "bounded",
  "run",
  "term",
  "stalled",
  "cursor",
];

/** @internal The deadline applies only until the first event. */
export async function* follow(
  router: Router,
  options: EventOptions,
  deadline: Deadline,
): AsyncGenerator<StreamEvent, void> {
  const { wallet, shard, types, signal } = options;
  // To tell what a broken connection withdraws, this must see every beginning and every end.
  const asked = types?.includes("withdrawn") ? [...types, "pending", ...ENDS_OF_PENDING] : types;
  const isWanted = (type: NonNullable<typeof types>[number]): boolean =>
    types?.includes(type) ?? true;
  const passes = ({ type, credit, debit }: TransferEvent): boolean =>
    isWanted(type) ||
    (credit !== null && isWanted("any_credit")) ||
    (debit !== null && isWanted("any_debit"));
  const pending = new Map<string, TransferEvent>();
  const misconfigured = new Set<Gateway>();
  let last: StreamEvent | undefined;

  for (;;) {
    const source = { gateway: router.usual };
    const query = {
      wallet: wallet?.toString(),
      shard,
      types: asked?.join(),
      cursor: last?.cursor ?? options.cursor,
    };
    const before = last;
    try {
      for await (last of read(source, query, deadline, router)) {
        if ("id" in last) {
          const payment = `${last.id} ${String(last.to)} ${last.amount}`;
          if (last.type === "pending" && isWanted("withdrawn")) pending.set(payment, last);
          else if (ENDS_OF_PENDING.includes(last.type)) pending.delete(payment);
          if (!passes(last)) continue;
        }
        yield last;
        if (signal?.aborted) return;
      }
    } catch (thrown) {
      const error = caught(thrown);
      if (signal?.aborted || error.code === "aborted") return;
      if (last !== before) {
        deadline = new Deadline(Infinity, signal);
        misconfigured.clear();
      }
      // The next stream would not repeat a withdrawal that came in between.
      if (last) {
        for (const event of pending.values()) {
          yield { ...event, type: "withdrawn", status: null, cursor: last.cursor };
        }
      }
      pending.clear();
      const { gateway } = source;
      // Each gateway has its own limit on streams.
      if (error.code === "overloaded") await router.leaveForOneThatAnswers(gateway, deadline);
      const mayPass = await router.noteFailure(gateway, error, misconfigured, deadline);
      if (!mayPass || !(await deadline.pause())) throw error;
    }
  }
}

/** The bytes of the first stream that sends any. `source` is then its gateway. */
async function* connect(
  source: { gateway: Gateway },
  query: { cursor: string | undefined },
  deadline: Deadline,
  router: Router,
  signal: AbortSignal,
): AsyncGenerator<Buffer> {
  const ask = async (gateway: Gateway, { lost, onSlow }: Rivals) => {
    const rest = gateway.stream(query, AbortSignal.any([signal, lost]));
    const timer = deadline.leftMs < Infinity ? setTimeout(onSlow, deadline.leftMs / 2) : undefined;
    try {
      return { gateway, first: await rest.next(), rest };
    } finally {
      clearTimeout(timer);
    }
  };
  const { answer } = await router.race({ gateway: source.gateway, ask }, deadline);
  source.gateway = answer.gateway;
  if (!answer.first.done) yield answer.first.value;
  yield* answer.rest;
}

/** One connection's events. It always ends with an error, since a stream has no last event. */
async function* read(
  source: { gateway: Gateway },
  query: { cursor: string | undefined },
  deadline: Deadline,
  router: Router,
): AsyncGenerator<StreamEvent, never> {
  const messages: EventSourceMessage[] = [];
  const parser = createParser({ onEvent: (message) => messages.push(message) });
  const decoder = new TextDecoder();
  const connection = new AbortController();
  // A search listens once for each gateway.
  setMaxListeners(0, connection.signal);
  const abort = (): void => {
    connection.abort();
  };
  if (deadline.signal?.aborted) abort();
  deadline.signal?.addEventListener("abort", abort);
  const timer = deadline.leftMs < Infinity ? setTimeout(abort, deadline.leftMs) : undefined;
  let cursor = query.cursor ?? "";
  const stalled = new Set<number>();
  let searchAt = Infinity;
  try {
    for await (const chunk of connect(source, query, deadline, router, connection.signal)) {
      const { gateway } = source;
      parser.feed(decoder.decode(chunk, { stream: true }));
      for (const { event = "message", id, data } of messages.splice(0)) {
        clearTimeout(timer);
        if (event === "error") throw new TollgateError(gateway.decode(answers.problem, data));
        cursor = id ?? cursor;
        if (!KNOWN_TYPES.includes(event)) continue;
        const decoded = gateway.decode(answers.streamEvent, data);
        yield Object.assign(decoded, { cursor });
        if (decoded.type === "stalled") {
          stalled.add(decoded.shard);
          searchAt = Math.min(searchAt, performance.now() + SEARCH_MS);
        } else if ("number" in decoded && decoded.number !== null) stalled.delete(decoded.shard);
        if (stalled.size > 0 && performance.now() >= searchAt) {
          searchAt = performance.now() + SEARCH_MS;
          const search = new Deadline(SEARCH_MS, connection.signal);
          router.findBetter(gateway, () => [...stalled], search).then(abort, () => undefined);
        }
      }
    }
  } finally {
    // This ends the stream, and any search that is under way.
    abort();
    clearTimeout(timer);
    deadline.signal?.removeEventListener("abort", abort);
  }
  throw new TollgateError({
    code: "unreachable",
    detail: `${source.gateway.address} ended the stream`,
  });
}
