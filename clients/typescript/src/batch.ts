// Sending any number of payments, in rounds. A round tries each undecided row once, in order.

import { batchResults, type Outcome, type Problem } from "./answers.js";
import type { Deadline } from "./deadline.js";
import { caught, TollgateError, uncommitted, withEffect } from "./error.js";
import type { Gateway, Request } from "./gateway.js";
import { idOf, isOutcomeOf, type PaymentBody } from "./requests.js";
import type { Router } from "./router.js";

const CHUNK_ROWS = 1000;
const AFTER_MAX = 8;
const NONE: ReadonlySet<Row> = new Set();
/** A UUIDv7 that has a time. Such a key is invalid only while that time is too far ahead. */
const DATED_KEY = /^(?!0{8}-0{4})[\da-f]{8}-[\da-f]{4}-7[\da-f]{3}-[\da-f]{4}-[\da-f]{12}$/;

const HELD_BACK = new TollgateError({
  code: "funds_pending",
  detail: "it waits for an earlier row that is not decided; send both again",
  status: 429,
  effect: "none",
});

class Row {
  result: Outcome | TollgateError = HELD_BACK;
  /** Whether no later sending of it, by this client or by its caller, can move money. */
  isDecided = false;

  constructor(
    readonly body: PaymentBody,
    /** The earlier rows that it names in `after` or `refund_of`, and that pay its payer. */
    readonly fundings: readonly Row[],
    /** All the rows that pay its payer, and how many of them come before it. */
    readonly incoming: Incoming,
    readonly earlierIncoming: number,
  ) {}

  get error(): TollgateError | undefined {
    return this.result instanceof TollgateError ? this.result : undefined;
  }

  /** Takes the gateway's answer for this row. */
  answer(answer: Outcome | Problem): void {
    if ("code" in answer) {
      const { code, effect, transient } = this.fail(new TollgateError(answer));
      const isEarly =
        code === "invalid_key" && (effect === "none" || DATED_KEY.test(this.body.key));
      const isRefusedForNow = ["capped", "unauthenticated"].includes(code);
      this.isDecided = !(transient || isEarly || isRefusedForNow);
    } else if (answer.status === "tentative" && this.error?.effect === "unknown") {
      this.fail(uncommitted());
    } else {
      this.result = answer;
      this.isDecided = true;
    }
  }

  /** One try's refusal says nothing of an earlier try whose answer was lost. */
  fail(error: TollgateError): TollgateError {
    this.result = this.error?.effect === "unknown" ? withEffect(error, "unknown") : error;
    return this.result;
  }
}

/** The rows that pay one wallet, in order. */
class Incoming {
  readonly rows: Row[] = [];
  #decided = 0;

  /** The place of the first that is neither decided nor among those `sent`. */
  firstMissing(sent: ReadonlySet<Row>): number {
    while (this.rows[this.#decided]?.isDecided) this.#decided++;
    let at = this.#decided;
    for (let row; (row = this.rows[at]) && (row.isDecided || sent.has(row));) at++;
    return at;
  }
}

/** Gives each payment's outcome or error. The deadline begins anew whenever a row is decided. */
export async function sendBatch(
  router: Router,
  bodies: readonly PaymentBody[],
  newDeadline: () => Deadline,
): Promise<(Outcome | TollgateError)[]> {
  const rows = link(bodies);
  const misconfigured = new Set<Gateway>();
  /** The payers whose shard a gateway has said, in this round, that it did not reach. */
  const unreached = new Set<string>();
  let deadline = newDeadline();

  /** Returns the rows that are worth another round. */
  async function round(left: readonly Row[]): Promise<readonly Row[]> {
    const waitingPayers = new Set<string>();
    /** The payers of the rows that this round has left undecided. */
    const undecidedPayers = new Set<string>();
    const again: Row[] = [];
    for (let start = 0; start < left.length; start += CHUNK_ROWS) {
      const chunk = left.slice(start, start + CHUNK_ROWS);
      const sent = select(chunk, waitingPayers, undecidedPayers);
      const gateway = router.usual;
      try {
        if (sent.length > 0) {
          const { answer, isInDoubt } = await router.send(gateway, request(sent), deadline);
          if (isInDoubt) for (const row of sent) row.fail(uncommitted());
          answer.results.forEach((result, at) => sent[at]?.answer(result));
        }
      } catch (thrown) {
        const error = caught(thrown);
        for (const row of sent) row.fail(error);
        // The token may make none of these payments, which says nothing of the others.
        if (error.code === "forbidden") {
          again.push(...chunk.filter((row) => row.error?.transient));
          continue;
        }
        // The request failed as a whole, so it decides no row, and no later row may overtake these.
        const unsent = withEffect(error, "none");
        for (const row of left.slice(start + CHUNK_ROWS)) row.fail(unsent);
        const mayPass = await router.noteFailure(gateway, error, misconfigured, deadline);
        return mayPass ? again.concat(left.slice(start)) : [];
      }
      for (const row of sent) if (row.error?.status === 503) unreached.add(row.body.from);
      for (const row of sent.filter(lacksFunding)) waitingPayers.add(row.body.from);
      for (const row of sent) if (!row.isDecided) undecidedPayers.add(row.body.from);
      if (sent.some((row) => row.isDecided)) deadline = newDeadline();
      again.push(...chunk.filter((row) => row.error?.transient));
    }
    return again;
  }

  let left = await round(rows);
  while (left.length > 0 && (await deadline.pause())) {
    if (unreached.size > 0) await router.findBetterFor([...unreached], deadline);
    unreached.clear();
    left = await round(left);
  }
  return rows.map((row) => row.result);
}

function link(bodies: readonly PaymentBody[]): Row[] {
  const earlier = new Map<string, Row>();
  const incoming = new Map(bodies.map(({ from }) => [from, new Incoming()]));
  return bodies.map((body) => {
    const named = (body.after ?? [])
      .concat(body.refund_of ?? [])
      .map((id) => id.replace(/~.*/, ""));
    const fundings = named.flatMap((id) => earlier.get(`${id} ${body.from}`) ?? []);
    const own = incoming.get(body.from) ?? new Incoming();
    const row = new Row(body, fundings, own, own.rows.length);
    for (const { to = "" } of body.legs ?? [body]) {
      earlier.set(`${idOf(body)} ${to}`, row);
      incoming.get(to)?.rows.push(row);
    }
    return row;
  });
}

/**
 * The rows of a chunk that may be sent. The gateway makes a row wait for a funding in the same
 * request. It knows nothing of a funding that an earlier request left undecided, so that row would
 * be rejected for good. Nor does it know of a payer's undecided row, whose money a later row could
 * take if that still waits for its funding, or if the later row's own funding is undecided.
 */
function select(
  chunk: readonly Row[],
  waitingPayers: Set<string>,
  undecidedPayers: ReadonlySet<string>,
): Row[] {
  const selected = new Set<Row>();
  for (const row of chunk) {
    const isFunded = row.fundings.every((each) => each.isDecided || selected.has(each));
    const mayTakeAnothers =
      undecidedPayers.has(row.body.from) && row.incoming.firstMissing(NONE) < row.earlierIncoming;
    if (isFunded && !mayTakeAnothers && !waitingPayers.has(row.body.from)) {
      selected.add(row);
    } else {
      row.fail(HELD_BACK);
      waitingPayers.add(row.body.from);
    }
  }
  return [...selected];
}

function lacksFunding(row: Row): boolean {
  if (row.isDecided) return false;
  return row.error?.code === "funds_pending" || row.fundings.some((each) => !each.isDecided);
}

/**
 * The gateway knows of the fundings in one request alone. So a row names itself if another earlier
 * row that pays its payer is undecided, and is then not rejected for lack of funds.
 */
function bodiesOf(rows: readonly Row[]): PaymentBody[] {
  const sent = new Set(rows);
  const payers = [...new Set(rows.map((row) => row.incoming))];
  const missing = new Map(payers.map((each) => [each, each.firstMissing(sent)]));
  return rows.map(({ body: given, incoming, earlierIncoming }) => {
    // It must wait for the money of earlier rows, which may have gone in another request.
    const body = earlierIncoming > 0 ? { ...given, wait_for_funds: undefined } : given;
    const named = body.after ?? [];
    if ((missing.get(incoming) ?? 0) >= earlierIncoming || named.length > AFTER_MAX) return body;
    return { ...body, after: [...named.slice(0, AFTER_MAX - 1), idOf(body)] };
  });
}

function request(rows: readonly Row[]): Request<{ results: (Outcome | Problem)[] }> {
  const isAnswerOf = ({ body }: Row, answer: Outcome | Problem | undefined): boolean => {
    if (!answer) return false;
    return "code" in answer ? !answer.id || answer.id === idOf(body) : isOutcomeOf(body, answer);
  };
  return {
    method: "POST",
    path: "/v1/transfers/batch",
    body: JSON.stringify({ transfers: bodiesOf(rows) }),
    answer: batchResults,
    matches: ({ results }) => rows.every((row, at) => isAnswerOf(row, results[at])),
    putsOff: ({ results }) => results.every(({ status }) => status === 429 || status === 503),
  };
}
