// Runs: named lists of payments, such as payrolls. The gateway drives them.

import * as z from "zod";
import * as answers from "./answers.js";
import type { Run } from "./answers.js";
import { TollgateError } from "./error.js";
import { callOptions, encode, key, reference, type Whole, whole } from "./requests.js";
import type { Call } from "./router.js";

export interface Row {
  from: Whole;
  to: Whole;
  amount: Whole;
  /** Up to 128 bytes of your own text, which both sides see. */
  reference?: string | undefined;
  /** In place of a key that is derived from the run's name. Give it to every row or none. */
  key?: string | undefined;
}

export interface RunRequest {
  /** Names it among its owner's runs. */
  name: string;
  /** The wallet that stands for your firm, whichever wallets pay. Give the same one to all your runs. */
  owner?: Whole | undefined;
  rows: readonly Row[];
  tier?: "fast" | "safe" | undefined;
  /** How long the sum stays held if the run is interrupted. The default is an hour. */
  hold_for_ms?: number | undefined;
  /** Nobody is paid unless there are so many rows. */
  count?: number | undefined;
  /** Nobody is paid unless the amounts have this sum. */
  total?: Whole | undefined;
  /** Checks and reports, and changes nothing. */
  dry_run?: boolean | undefined;
  /** The `revision` whose unpaid rows these replace. */
  amend?: number | undefined;
  /** Pays rows although another of the owner's runs has had their payee, amount and reference. */
  again?: boolean | undefined;
}

const row = z.strictObject({
  from: whole,
  to: whole,
  amount: whole,
  reference,
  key: key.optional(),
});
const runRequest = z.strictObject({
  name: key,
  owner: whole.optional(),
  rows: z.array(row),
  tier: z.enum(["fast", "safe"]).optional(),
  hold_for_ms: z.int().positive().optional(),
  count: z.int().nonnegative().optional(),
  total: whole.optional(),
  dry_run: z.boolean().optional(),
  amend: z.int().nonnegative().optional(),
  again: z.boolean().optional(),
});
/** @internal */
export const runOptions = callOptions.extend({ owner: whole.optional() });

function isNamed(run: Run, name: string, owner: string | undefined): boolean {
  return run.name === name && run.owner?.toString() === owner;
}

/** Stands for an answer with unpaid rows, which an unanswered try may yet pay. */
function stillInDoubt(run: Run): TollgateError {
  const detail =
    `the run is ${run.status} (${run.detail ?? "some rows are unpaid"}), but an earlier try got ` +
    "no answer and may still pay it; send it again, or give it up by amending revision " +
    `${String(run.revision)} to its paid rows`;
  return new TollgateError({ code: "unavailable", detail, status: 503, run });
}

/** @internal */
export function paying(request: RunRequest): Call<Run> {
  const body = encode(runRequest, request, "run");
  const paid = (rows: { to: unknown; amount: unknown }[]): string =>
    rows.map((it) => `${String(it.to)}:${String(it.amount)}`).join();
  return {
    method: "POST",
    path: "/v1/runs",
    body: JSON.stringify(body),
    answer: answers.run,
    matches: (run) => isNamed(run, body.name, body.owner) && paid(run.rows) === paid(body.rows),
    inDoubt: (run) => (body.dry_run || run.status === "completed" ? undefined : stillInDoubt(run)),
  };
}

/** @internal */
export function reading(name: string, owner: string | undefined): Call<Run> {
  return {
    method: "GET",
    path: `/v1/runs/${encode(key, name, "name")}`,
    query: { owner },
    answer: answers.run,
    matches: (run) => isNamed(run, name, owner),
  };
}
