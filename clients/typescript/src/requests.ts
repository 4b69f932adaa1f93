// What callers pass, and its JSON. A field that is misspelt or inexact is refused before anything
// is sent.

import * as z from "zod";
import type { Outcome, Tier } from "./answers.js";
import { invalidInput } from "./error.js";

/** A wallet or an amount, from 1 to 2^64-1. Above 2^53-1 it must be a bigint. */
export type Whole = bigint | number;

export interface Issue {
  /** Names the transfer within its wallet. Send the same key on every retry. */
  key: string;
  to: Whole;
  amount: Whole;
  /** It must be the wallet's. Without it the default asset is meant. */
  asset?: string | undefined;
  /** Up to 128 bytes of your own text, which both sides see. A retry must repeat it. */
  reference?: string | undefined;
}

export interface Redemption {
  /** Names the transfer within its wallet. Send the same key on every retry. */
  key: string;
  from: Whole;
  amount: Whole;
  /** It must be the wallet's. Without it the default asset is meant. */
  asset?: string | undefined;
  /** Up to 128 bytes of your own text, which both sides see. A retry must repeat it. */
  reference?: string | undefined;
  /** Up to 8 IDs of transfers whose money it may need. */
  after?: readonly string[] | undefined;
  /** With false it awaits no other money, so an overdraft is rejected at once. */
  wait_for_funds?: boolean | undefined;
}

export interface Authorization extends Omit<Redemption, "asset"> {
  /** How long the hold lasts: 7 days unless given, and at most 365. A retry must repeat it. */
  expires_in_ms?: number | undefined;
  /** The ID of a hold that is voided as this one is granted, which raises or lowers it. */
  replaces?: string | undefined;
  /** With false it takes no more than that hold has left, which even a frozen wallet may do. */
  may_grow?: boolean | undefined;
}

export interface Payment extends Omit<Redemption, "asset"> {
  to: Whole;
  /** The ID of a hold to take the money from. Its rest is released, unless `keep` is true. */
  hold?: string | undefined;
  keep?: boolean | undefined;
  /** Pays what the payer has, up to `amount`. The outcome's `amount` says how much. */
  up_to?: boolean | undefined;
  /** Ignores the payer's floor and freeze. It needs the `force` scope. */
  force?: boolean | undefined;
  /** It is `safe` unless given. */
  tier?: Tier | undefined;
  /** With false, an instant payment beyond a cap is refused, and does not become fast. */
  downgrade?: boolean | undefined;
}

export interface Leg {
  to: Whole;
  amount: Whole;
}

/**
 * A payment to as many as 16 payees. The payer is debited their sum or nothing, and a leg whose payee
 * is unknown or closed comes back alone.
 */
export interface Split extends Omit<Payment, "to" | "amount" | "up_to"> {
  legs: readonly Leg[];
}

/** Pays a payment back. It is rejected if its refunds would add up to more than it paid. */
export interface Refund extends Omit<Payment, "to" | "hold" | "keep" | "up_to"> {
  /** The ID of a payment to this refund's payer, or of one leg of it. */
  refund_of: string;
  /** The index of that leg, if the payment had several and the ID does not say which. */
  leg?: number | undefined;
  /** It can only be that payment's payer. */
  to?: Whole | undefined;
}

/** One member of a group. */
export type Member = Payment | Split | Refund | (Authorization & { kind: "hold" });

/** What to change of a wallet's floor and ceiling. What is left out stays as it is. */
export interface BoundsChange {
  /** The floor. Below zero it is an overdraft. */
  min?: bigint | number | undefined;
  /** The ceiling, or null for none. */
  max?: bigint | number | null | undefined;
  /** The version that you have read. Without it, the call reads the present one. */
  bounds_version?: number | undefined;
}

function isWhole(value: unknown): value is Whole {
  if (typeof value === "bigint") return value > 0n && value < 2n ** 64n;
  return typeof value === "number" && Number.isSafeInteger(value) && value > 0;
}

export const whole = z
  .custom<Whole>(isWhole, "must be a whole number from 1 to 2^64-1, and a bigint above 2^53-1")
  .transform(String);
export const unixMs = z.int().nonnegative();
export const wholes = z.array(whole);
export const transferId = z
  .string()
  .regex(/^[1-9]\d*:[\w.-]{1,64}(~\d{1,2})?$/, "must be WALLET:KEY");
export const key = z.string().regex(/^[\w.-]{1,64}$/, "must be 1 to 64 of A-Z a-z 0-9 _ . -");
export const reference = z
  .string()
  .refine((text) => !/\p{Surrogate}/u.test(text), "must not hold half of a character")
  .refine((text) => Buffer.byteLength(text) <= 128, "must be at most 128 bytes of UTF-8")
  .optional();
export const asset = z
  .string()
  .regex(/^[A-Z0-9]{1,8}$/, "must be 1 to 8 of A-Z 0-9")
  .optional();
const leg = z.strictObject({ to: whole, amount: whole });

export const issue = leg.extend({ key, asset, reference });
const debit = z.strictObject({
  key,
  from: whole,
  amount: whole,
  reference,
  after: z.array(transferId).optional(),
  wait_for_funds: z.boolean().optional(),
});
export const redemption = debit.extend({ asset });
export const authorization = debit.extend({
  expires_in_ms: z.int().positive().optional(),
  replaces: transferId.optional(),
  may_grow: z.boolean().optional(),
});
export const payment = debit
  .extend({
    to: whole.optional(),
    amount: whole.optional(),
    legs: z.array(leg).min(1).max(16).optional(),
    hold: transferId.optional(),
    keep: z.boolean().optional(),
    refund_of: transferId.optional(),
    leg: z.int().min(0).max(15).optional(),
    up_to: z.boolean().optional(),
    force: z.boolean().optional(),
    tier: z.string().optional(),
    downgrade: z.boolean().optional(),
  })
  .overwrite((it) => (it.refund_of && !it.to ? { ...it, to: it.refund_of.split(":")[0] } : it))
  .refine(
    ({ to, amount, legs }) => (legs ? !to && !amount : to && amount),
    "must have either `to` and `amount`, or `legs`",
  );
export type PaymentBody = z.infer<typeof payment>;
export const payments = z.array(payment);
const heldMember = authorization.extend({ kind: z.literal("hold") });

/** The bodies of a group's members. Each is checked as what it says it is, for a clear error. */
export function encodeGroup(members: readonly Member[]): Body[] {
  encode(z.array(z.looseObject({})).min(1).max(16), members, "members");
  return members.map((it, at) =>
    encode<Body>("kind" in it ? heldMember : payment, it, `members.${String(at)}`),
  );
}

const signed = z
  .union([z.int(), z.bigint()], "must be a whole number, and a bigint beyond 2^53-1")
  .transform(String);
export const boundsChange = z
  .strictObject({ min: signed, max: signed.nullable(), bounds_version: z.int().nonnegative() })
  .partial();

/** Its limit is that of a timer. */
export const deadlineMs = z
  .number()
  .positive()
  .max(2 ** 31 - 1);
export const clientOptions = z
  .strictObject({
    url: z.string().or(z.array(z.string())),
    token: z.string(),
    ca: z.string(),
    deadlineMs,
  })
  .partial();

export const callOptions = z.strictObject({
  deadlineMs: deadlineMs.optional(),
  // A test runner's sandbox may have a class of its own for signals.
  signal: z
    .custom((it) => typeof it === "object" && it && "aborted" in it, "must be an AbortSignal")
    .nullish(),
});
export const openOptions = callOptions.extend({ asset });
export const historyOptions = callOptions
  .extend({ fromMs: unixMs, toMs: unixMs, order: z.enum(["newest", "oldest"]), reference })
  .partial();
export const lookupOptions = callOptions
  .extend({ ticket: z.string().nullable(), wait: z.enum(["instant", "fast", "safe"]) })
  .partial();
export const eventOptions = callOptions
  .extend({ wallet: whole.in, shard: z.int(), types: z.array(z.string()), cursor: z.string() })
  .partial();

/** Any request that moves money, as it is sent. */
export type Body = Pick<PaymentBody, "key" | "to" | "amount" | "legs" | "reference"> & {
  asset?: string | undefined;
} & ({ from: string } | { from?: undefined; to: string });

export function encode<T>(schema: z.ZodType<T>, value: unknown, name: string): T {
  const result = schema.safeParse(value);
  if (result.success) return result.data;
  const faults = result.error.issues.slice(0, 3);
  throw invalidInput(
    faults.map((it) => `${[name, ...it.path].join(".")}: ${it.message}`).join("; "),
  );
}

/** The wallet within which the key names the transfer. */
export function ownerOf(body: Body): string {
  return body.from === undefined ? body.to : body.from;
}

export function idOf(body: Body): string {
  return `${ownerOf(body)}:${body.key}`;
}

/** Whether an outcome is that of this very request, and not one that a cache has mixed up. */
export function isOutcomeOf(body: Body, outcome: Outcome): boolean {
  return (
    outcome.id === idOf(body) &&
    outcome.from?.toString() === body.from &&
    (outcome.kind === "payment" || outcome.kind === "hold" || outcome.asset === body.asset) &&
    (outcome.reference ?? "") === (body.reference ?? "") &&
    paid(outcome.legs ?? [{ to: outcome.to, amount: outcome.requested ?? outcome.amount }]) ===
      paid(body.legs ?? [body])
  );
}

type Printable = bigint | string | null | undefined;

function paid(legs: readonly { to?: Printable; amount?: Printable }[]): string {
  return legs.flatMap((leg) => [leg.to, leg.amount]).join();
}
