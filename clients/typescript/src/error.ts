import type { Outcome, Problem, Run } from "./answers.js";

type Effect = "none" | "unknown";
type Fields = Omit<Problem, "status"> & { status?: number | null };

/** A request that was refused, or that got no answer in time. */
export class TollgateError extends Error {
  override readonly name = "TollgateError";
  /** The gateway's stable code, or `unreachable`, `bad_gateway` or `aborted`. */
  readonly code: string;
  readonly detail: string;
  /** The HTTP status, if there was an answer. */
  readonly status: number | null;
  /** It is `none` only if every try of this call surely moved no money. */
  readonly effect: Effect;
  /** The transfer that the gateway speaks of. */
  readonly id: string | null;
  /** With `capped`: which cap. */
  readonly cap: string | null;
  /** The shard that does not answer. */
  readonly shard: number | null;
  /** With `conflict`: the transfer that has the key, if the token may read it. */
  readonly existing: Outcome | null;
  /** With the `conflict` of a run, or one that is still in doubt: how its rows stand. */
  readonly run: Run | null;
  /** With the `conflict` of a closing: the number to send with it. */
  readonly close_version: number | null;

  constructor(fields: Fields, options?: ErrorOptions) {
    super(`${fields.detail} (${fields.code})`, options);
    this.code = fields.code;
    this.detail = fields.detail;
    this.status = fields.status ?? null;
    this.effect = fields.effect ?? "unknown";
    this.id = fields.id ?? null;
    this.cap = fields.cap ?? null;
    this.shard = fields.shard ?? null;
    this.existing = fields.existing ?? null;
    this.run = fields.run ?? null;
    this.close_version = fields.close_version ?? null;
  }

  /** Whether the same request may succeed later. A cap is what `downgrade: false` asks for. */
  get transient(): boolean {
    if (this.code === "capped") return false;
    return this.code === "unreachable" || this.status === 429 || (this.status ?? 0) >= 500;
  }
}

export function withEffect(error: TollgateError, effect: Effect): TollgateError {
  if (error.effect === effect) return error;
  const fields: Fields = error;
  return new TollgateError({ ...fields, effect }, { cause: error.cause });
}

/** Whether another gateway might have done better. */
export function isGatewaysFault({ code, status }: TollgateError): boolean {
  return code === "unreachable" || code === "bad_gateway" || (status ?? 0) >= 500;
}

export function invalidInput(detail: string): TollgateError {
  return new TollgateError({ code: "invalid_input", detail, effect: "none" });
}

/** Narrows what was caught. Anything else is a bug, and is thrown on. */
export function caught(error: unknown): TollgateError {
  if (error instanceof TollgateError) return error;
  throw error;
}

/**
 * Stands for a `tentative` answer after a try that may have had an effect. That try may still be on
 * its way, and could revive the payment if it were lost. So only a committed status is given out.
 */
export function uncommitted(): TollgateError {
  const detail = "it was sent more than once, and has not committed yet; send it again";
  return new TollgateError({ code: "unavailable", detail, status: 503 });
}
