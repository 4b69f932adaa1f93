// What the gateway answers. Fields have the HTTP API's names, and wallets and amounts are bigints.

import * as z from "zod";

// The gateway writes a number above 2^53-1 as a string, so `JSON.parse` loses no digit.
const exact = z.union([z.int(), z.string().regex(/^-?\d+$/)]).transform((value) => BigInt(value));
const text = z.string();
const count = z.int();

/**
 * Keeps the fields that it does not declare, since a later release's `recover` may need them in a
 * saved event. They are left out of the type, so that a misspelt field still fails to compile.
 */
function object<Shape extends z.ZodRawShape>(shape: Shape): z.ZodObject<Shape> {
  return z.looseObject(shape);
}

const tier = z.enum(["instant", "fast", "safe"]);
export type Tier = z.infer<typeof tier>;

const legStatus = z.enum(["tentative", "debited", "completed", "refunded", "reverted", "rejected"]);
const status = z.enum([...legStatus.options, "partly_refunded"]);
export type Status = z.infer<typeof status>;

const membership = {
  /** For a member of a group: the ID of its first member, its own index, and how many there are. */
  group: text.optional(),
  member: count.optional(),
  member_count: count.optional(),
};

const movement = {
  id: text,
  key: text,
  kind: z.enum(["payment", "issue", "redemption", "hold"]),
  from: exact.nullable(),
  to: exact.nullable(),
  amount: exact,
  /** Unless it is the default. */
  asset: text.optional(),
  reference: text.optional(),
  /** The hold that it captures, and whether the rest stays held. */
  hold: text.optional(),
  keep: z.boolean().optional(),
  /** For a hold that takes the place of another: that one, and whether it may add free money. */
  replaces: text.optional(),
  may_grow: z.boolean().optional(),
  /** For a hold or a payment that a run has made: that run, and which attempt at which row. */
  run: object({
    name: text,
    owner: exact.nullable(),
    turns: z.array(object({ row: text, turn: count })).optional(),
  }).optional(),
  /** With `up_to`, `amount` is what it pays, and `requested` the most that was asked for. */
  up_to: z.boolean().optional(),
  requested: exact.optional(),
  force: z.boolean().optional(),
  /** The payment that it pays back. `leg` is then the index of the leg that it names. */
  refund_of: text.optional(),
  /** For one leg of a payment: its index, how many legs there are, and the payment's ID. */
  leg: count.optional(),
  leg_count: count.optional(),
  part_of: text.optional(),
  ...membership,
};

const legOutcome = object({
  id: text,
  to: exact,
  amount: exact,
  status: legStatus,
  reason: text.nullable(),
});
/** How far one leg of a payment has got. Its events have its `id`. */
export type LegOutcome = z.infer<typeof legOutcome>;

const holdStatus = z.enum(["active", "captured", "voided", "expired", "rejected"]);

export const outcome = object({
  ...movement,
  status,
  /** For a hold: what has become of it. Its `status` says only whether it was granted. */
  hold_status: holdStatus.optional(),
  tier,
  downgraded: text.nullable(),
  reason: text.nullable(),
  caused_by: text.nullable(),
  ticket: text.nullable(),
  term: count.nullable(),
  /** While it is tentative: the shard that `term` is of. A doubling changes which shard a payer is on. */
  shard: count.optional(),
  depends_on: z.array(text),
  /** If it has legs, `to` is null and `amount` is their sum. */
  legs: z.array(legOutcome).optional(),
});
/** How far a transfer has got. A rejection or a revert is an outcome, not an error. */
export type Outcome = z.infer<typeof outcome>;

/** Whether the status will never change. */
export function isTerminal({ status }: Outcome): boolean {
  return status !== "tentative" && status !== "debited";
}

const rowOutcome = object({
  /** Its place in its list, from 1. */
  row: count.optional(),
  /** The ID of its latest attempt. */
  id: text,
  from: exact,
  to: exact,
  amount: exact,
  reference: text.optional(),
  /** A transfer's status, or `unpaid`, `unknown`, `conflict` or `repeat`. */
  status: text,
  reason: text.nullable(),
  /** Whether it was paid before the request that gave this answer. */
  earlier: z.boolean(),
});
export type RowOutcome = z.infer<typeof rowOutcome>;

export const run = object({
  name: text,
  owner: exact.nullable(),
  /** What an amendment must name. It is 0 if the run is not recorded. */
  revision: count,
  status: z.enum(["completed", "ready", "incomplete", "declined", "conflict"]),
  detail: text.nullable(),
  rows: z.array(rowOutcome),
  /** The recorded rows that the request lacks. */
  missing: z.array(rowOutcome),
});
export type Run = z.infer<typeof run>;

export const problem = object({
  status: count,
  code: text,
  title: text.optional(),
  detail: text,
  effect: z.enum(["none", "unknown"]).nullish(),
  id: text.nullish(),
  cap: text.nullish(),
  shard: count.nullish(),
  existing: outcome.nullish(),
  run: run.nullish(),
  close_version: count.nullish(),
});
export type Problem = z.infer<typeof problem>;

export const batchResults = object({ results: z.array(z.union([outcome, problem])) });

export const groupResults = object({ results: z.array(outcome) });

export const wallet = object({
  id: exact,
  final: exact,
  reserved: exact,
  pending: exact,
  depends_on: z.array(text),
  closed: z.boolean(),
  /** The part of `final` that only captures of its holds can spend. */
  held: exact,
  frozen: z.boolean(),
  /** Rises with each request to freeze or unfreeze it. */
  freeze_version: count.default(0),
  /** Its floor. Below zero it is an overdraft, and `final` may be negative. */
  min: exact.default(0n),
  /** Its ceiling, if it has one. */
  max: exact.nullable().default(null),
  /** Rises with each change of `min` or `max`. */
  bounds_version: count.default(0),
  /** What it holds. Null is the default asset. */
  asset: text.nullable(),
});
/** A wallet, now. Only `final` is money, since `pending` may be withdrawn. */
export type Wallet = z.infer<typeof wallet>;

export const pastBalance = wallet
  .pick({ id: true, final: true, asset: true })
  .extend({ at_ms: count, complete: z.boolean() });
/** A wallet's final balance after all events through `at_ms`. Once `complete`, it cannot change. */
export type PastBalance = z.infer<typeof pastBalance>;

export const wallets = object({ wallets: z.array(wallet.nullable()) });
export const opened = object({
  count,
  created_count: count,
  created: z.boolean().optional(),
  id: exact.nullish(),
});
export const closed = object({ id: exact, closed: z.literal(true) });

export const hold = object({
  id: text,
  key: text,
  from: exact,
  amount: exact,
  asset: text.optional(),
  reference: text.optional(),
  /** The hold whose place it has taken, or was to take. */
  replaces: text.optional(),
  status: holdStatus,
  reason: text.nullable(),
  /** The member of its group that was at fault, if that is why it was rejected. */
  caused_by: text.optional(),
  ...membership,
  remaining: exact,
  captured: exact,
  released: exact,
  expires_at_ms: count.nullable(),
});
/** A hold, now. Unless it was rejected, `captured`, `released` and `remaining` add up to `amount`. */
export type Hold = z.infer<typeof hold>;

export const holds = object({ holds: z.array(hold), next: text.nullable() });

const requester = {
  /** The name of the token whose request caused the event. */
  by: text.optional(),
  /** That token's ID, which tells it from an earlier one of the same name. */
  by_id: text.optional(),
};

/** Where and when an event was committed, and at whose request. */
const place = { shard: count, number: count, at_ms: count, ...requester };

export const freezeEvent = object({
  type: z.enum(["frozen", "unfrozen"]),
  wallet: exact,
  ...place,
});
export type FreezeEvent = z.infer<typeof freezeEvent>;

/** A wallet was given another floor or ceiling. */
export const boundsEvent = freezeEvent.extend({
  type: z.literal("bounded"),
  min: exact,
  max: exact.nullable(),
});
export type BoundsEvent = z.infer<typeof boundsEvent>;

/** Wallets were opened, or one was closed. */
export const lifecycleEvent = object({
  type: z.enum(["opened", "closed"]),
  wallets: z.array(exact),
  asset: text.optional(),
  ...place,
});
export type LifecycleEvent = z.infer<typeof lifecycleEvent>;

/** Part of a run was recorded. It has one of `page`, `row` and `revision`, for a recovery. */
export const runEvent = object({
  type: z.literal("run"),
  name: text,
  owner: exact.nullable(),
  page: object({ draft: text, number: count, rows: count }).optional(),
  row: object({
    id: text,
    first_key: text,
    attempt: count,
    to: exact,
    amount: exact,
    reference: text.nullish(),
    withdrawn: z.boolean(),
  }).optional(),
  revision: object({ draft: text, number: count, pages: count }).optional(),
  ...place,
});

export const transferEvent = object({
  type: z.enum([
    ...legStatus.options,
    "pending",
    "credited",
    "withdrawn",
    "held",
    "released",
    "counted",
  ]),
  ...movement,
  status: status.nullable(),
  reason: text.nullable(),
  caused_by: text.nullable(),
  debit: exact.nullable(),
  credit: exact.nullable(),
  /** In a history: the wallet's final balance after this event. */
  balance_after: exact.optional(),
  /** For `held`. */
  expires_at_ms: count.optional(),
  /** For a hold: the lifetime that was asked for. */
  expires_in_ms: count.optional(),
  /** For `released`: the part of `amount` that was not captured. */
  released: exact.optional(),
  /** For `counted`: what this refund and the earlier ones have left of their payment. */
  refundable: exact.optional(),
  shard: count,
  number: count.nullable(),
  at_ms: count.nullable(),
  ...requester,
});
/** A step in a transfer's life. */
export type TransferEvent = z.infer<typeof transferEvent>;

/** A shard has a new leader. */
export const termEvent = object({ type: z.literal("term"), term: count, ...place });

/** News about the stream itself. */
export const streamMarker = z.discriminatedUnion("type", [
  object({ type: z.literal("stalled"), shard: count }),
  object({
    type: z.literal("cursor"),
    cursor: text.optional(),
    /** Whether the stream leaves events out, so that `tollgate recover` must not take it as whole. */
    filtered: z.boolean().optional(),
    /** An event that only `tollgate recover` needs, which would take its number for a gap. */
    kept: object({ type: z.literal("kept"), transfer: text, ...place }).optional(),
  }),
]);

export const streamEvent = z.discriminatedUnion("type", [
  transferEvent,
  freezeEvent,
  boundsEvent,
  lifecycleEvent,
  runEvent,
  termEvent,
  streamMarker,
]);
/** Store `cursor` along with what the event made you do, and resume from it. */
export type StreamEvent = z.infer<typeof streamEvent> & { cursor: string };

export const history = object({
  events: z.array(transferEvent),
  next: text.nullable(),
  opening_balance: exact.optional(),
  closing_balance: exact.optional(),
  complete: z.boolean().optional(),
});

const sums = object({
  issued: exact,
  final: exact,
  escrow: exact,
  pending: exact.nullish(),
  backing: exact.nullish(),
  unbacked: exact.nullish(),
});

const totals = {
  number: count,
  ...sums.shape,
  /** The same sums for each asset but the default, by its code. */
  assets: z.record(text, sums),
  balanced: z.boolean(),
};

export const audit = object({
  ...totals,
  pending: exact,
  backing: exact,
  unbacked: exact,
  unbacked_ids: z.array(text),
  findings: z.array(text),
});
/** A fresh checkpoint, and whether its money adds up. */
export type Audit = z.infer<typeof audit>;

const caps = object({
  amount: exact,
  total: exact,
  incoming: exact,
  count,
  age_ms: z.number(),
  depth: count,
  window: count,
});

/** Counts that only grow, until the replica restarts. */
const activity = object({
  downgraded: count,
  refused: count,
  reverted_roots: count,
  reverted_dependents: count,
  lots_withdrawn: count,
  /** For each tier, how many answers fell into each bucket of `latency_bounds_us`. */
  latency: z.array(z.array(count)),
});

const advice = object({
  code: text,
  severity: text,
  findings: z.array(object({ subject: text, reason: text })),
  remedy: text,
});

const replica = object({
  seat: count,
  machine: text,
  up: z.boolean(),
  role: text.nullish(),
  lag: count.nullish(),
  diverged: z.boolean(),
  trouble: object({ code: text, reason: text, remedy: text }).nullish(),
  activity: activity.nullish(),
  /** The versions that its program can run. */
  speaks: object({ oldest: count, newest: count }).nullish(),
});

const shard = object({
  shard: count,
  home: text.nullish(),
  away: z.boolean().default(false),
  leader: count.nullish(),
  gateway: text.nullish(),
  term: count,
  wallets: count,
  caps: caps.nullish(),
  exposure: exact,
  exposure_count: count,
  held: count,
  incoming: exact,
  pending: exact,
  escrow: exact,
  escrow_count: count,
  escrow_age_ms: count,
  links_down: z.array(count),
  links_relayed: z.array(count),
  halted: z.array(count),
  store: object({
    url: text,
    public_key: text.nullish(),
    id: text.nullish(),
    restorable: z.boolean(),
    unverified: text.nullish(),
    lag_ms: count,
    error: text.nullable(),
  }).nullish(),
  replicas: z.array(replica),
});

export const clusterStatus = object({
  id: text,
  dev: z.boolean(),
  at_ms: count,
  healthy: z.boolean(),
  warnings: z.array(text),
  /** What is wrong, and what to do about it. */
  advice: z.array(advice).default([]),
  active_version: count.nullish(),
  accepted_version: count.nullish(),
  latency_bounds_us: z.array(count).default([]),
  families: count.optional(),
  homes: z.array(text).default([]),
  caps,
  shards: z.array(shard),
  cursor: text,
  checkpoint: object({ ...totals, at_ms: count }).nullish(),
});
/** Every shard's state. */
export type ClusterStatus = z.infer<typeof clusterStatus>;

export const readiness = object({
  cluster: text,
  shards: count,
  unreachable: z.array(count),
  company_certificate_starts_ms: count.nullish(),
  company_certificate_expires_ms: count.nullish(),
  intermediate_expires_ms: count.nullish(),
  removals_refused: count.nullish(),
});
/** Which shards a gateway can pass requests to. */
export type Readiness = z.infer<typeof readiness>;
