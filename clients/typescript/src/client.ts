import { X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";
import { createSecureContext, type SecureContext } from "node:tls";
import { isDeepStrictEqual } from "node:util";
import type * as z from "zod";
import * as answers from "./answers.js";
import type {
  Audit,
  ClusterStatus,
  Hold,
  Outcome,
  PastBalance,
  Readiness,
  Run,
  StreamEvent,
  Tier,
  TransferEvent,
  Wallet,
} from "./answers.js";
import { sendBatch } from "./batch.js";
import { Deadline } from "./deadline.js";
import { caught, invalidInput, TollgateError, withEffect } from "./error.js";
import { type EventOptions, follow } from "./events.js";
import { Gateway } from "./gateway.js";
import * as requests from "./requests.js";
import {
  type Authorization,
  type Body,
  encode,
  type Issue,
  type BoundsChange,
  type Member,
  type Payment,
  type Redemption,
  type Refund,
  type Split,
  type Whole,
} from "./requests.js";
import { type Call, Router } from "./router.js";
import * as runs from "./runs.js";

const OPEN_CHUNK = 100_000;
/** A gateway takes 1,000. These fit in the 8 KiB that proxies commonly allow a URL. */
const READ_CHUNK = 350;
const LOOKUP_WAIT_MAX_MS = 8000;

export interface ClientOptions {
  /** One gateway, or several. The default is TOLLGATE_URL, and then http://127.0.0.1:7400. */
  url?: string | readonly string[] | undefined;
  /** The default is TOLLGATE_TOKEN. */
  token?: string | undefined;
  /** The path of the cluster's `ca.pem`. The default is TOLLGATE_CA. */
  ca?: string | undefined;
  /** How long a call may take, with all its tries. The default is 30,000. */
  deadlineMs?: number | undefined;
}

export interface CallOptions {
  /** Overrides the client's deadline. */
  deadlineMs?: number | undefined;
  /** Ends the call with the code `aborted`. That undoes no payment. */
  signal?: AbortSignal | undefined;
}

export interface OpenOptions extends CallOptions {
  /** What they hold, for life, such as `EUR`. One that holds another gives `asset_mismatch`. */
  asset?: string | undefined;
}

export interface HistoryOptions extends CallOptions {
  /** Only the events from this Unix time on, and before that one. */
  fromMs?: number | undefined;
  toMs?: number | undefined;
  /** Which come first. The default is `newest`. */
  order?: "newest" | "oldest" | undefined;
  /** Only the events that have exactly this reference. A period shortens the search for them. */
  reference?: string | undefined;
}

export interface LookupOptions extends CallOptions {
  /** With its ticket, a transfer that was lost is `reverted`. Without, it may be `not_found`. */
  ticket?: string | null | undefined;
  /** `fast` waits until the debit is committed, and `safe` until the status is terminal. */
  wait?: Tier | undefined;
}

/** Talks to one gateway, or to whichever of several is quickest. Make one, and share it. */
export class Client {
  readonly #router: Router;
  readonly #deadlineMs: number;

  constructor(options: ClientOptions = {}) {
    const { env } = process;
    // A bare URL, or a misspelt option, would otherwise send money to the default cluster.
    encode(requests.clientOptions, options, "options");
    const token = (options.token ?? env.TOLLGATE_TOKEN ?? "").trim();
    if (!/^[!-~]*$/.test(token)) throw invalidInput("the token has a character that no token has");
    const context = trust(options.ca ?? env.TOLLGATE_CA);
    const urls = [options.url ?? (env.TOLLGATE_URL || "http://127.0.0.1:7400")].flat();
    const [first, ...others] = urls.map((url) => new Gateway(url, token, context));
    if (!first) throw invalidInput("give at least one gateway's URL");
    this.#router = new Router([first, ...others]);
    this.#deadlineMs = options.deadlineMs ?? 30_000;
  }

  /** Closes its connections. Streams end, and calls in flight fail as `aborted`. */
  close(): Promise<void> {
    return this.#router.close();
  }

  /**
   * Opens those that are not open yet, and says how many it made. No wallet is counted twice, and one
   * whose answer was lost is not counted at all. After `wallet_closed`, all the others are open.
   * After any other error some may be, unless its `effect` is `none`.
   */
  async openWallets(wallets: Iterable<Whole>, options?: OpenOptions): Promise<number> {
    const ids = encode(requests.wholes, [...wallets], "wallets");
    const { asset, ...limits } = snapshot(options, requests.openOptions);
    const deadline = this.#deadline(limits);
    let closed: TollgateError | undefined;
    let created = 0;
    for (let at = 0; at < ids.length; at += OPEN_CHUNK) {
      const body = JSON.stringify({ ids: ids.slice(at, at + OPEN_CHUNK), asset });
      try {
        const opened = await this.#router.call(
          { method: "POST", path: "/v1/wallets", body, answer: answers.opened },
          deadline,
        );
        created += opened.created_count;
      } catch (error) {
        if (caught(error).code !== "wallet_closed") {
          throw at > 0 ? withEffect(caught(error), "unknown") : error;
        }
        closed ??= caught(error);
      }
    }
    if (closed) throw closed;
    return created;
  }

  /** Closes an empty wallet, for good. */
  async closeWallet(id: Whole, options?: CallOptions): Promise<void> {
    const deadline = this.#deadline(options);
    const call = { ...aboutWallet(id), method: "DELETE", answer: answers.closed } as const;
    try {
      await this.#router.call(call, deadline);
    } catch (error) {
      const version = caught(error).close_version;
      if (!version) throw error;
      const path = `${call.path}?close_version=${String(version)}`;
      await this.#router.call({ ...call, path }, deadline);
    }
  }

  /** A wallet's balances. */
  async wallet(id: Whole, options?: CallOptions): Promise<Wallet> {
    return this.#call({ ...aboutWallet(id), method: "GET", answer: answers.wallet }, options);
  }

  /** Any number of wallets, in order, with null for one that was never opened. It is no snapshot. */
  async wallets(wallets: Iterable<Whole>, options?: CallOptions): Promise<(Wallet | null)[]> {
    const all = encode(requests.wholes, [...wallets], "wallets");
    const deadline = this.#deadline(options);
    const found: (Wallet | null)[] = [];
    for (let start = 0; start < all.length; start += READ_CHUNK) {
      const ids = all.slice(start, start + READ_CHUNK);
      const call: Call<{ wallets: (Wallet | null)[] }> = {
        method: "GET",
        path: `/v1/wallets?ids=${ids.join()}`,
        answer: answers.wallets,
        matches: ({ wallets }) =>
          wallets.length === ids.length &&
          wallets.every((it, at) => !it || String(it.id) === ids[at]),
      };
      found.push(...(await this.#router.call(call, deadline)).wallets);
    }
    return found;
  }

  /** A wallet's final balance at the end of a Unix millisecond. */
  async balanceAt(id: Whole, atMs: number, options?: CallOptions): Promise<PastBalance> {
    const call: Call<PastBalance> = {
      ...aboutWallet(id),
      method: "GET",
      query: { at_ms: encode(requests.unixMs, atMs, "atMs") },
      answer: answers.pastBalance,
      matches: (balance) => balance.id === BigInt(id) && balance.at_ms === atMs,
    };
    return this.#call(call, options);
  }

  /** A wallet's committed events, with the balance after each. Each page has its own deadline. */
  history(id: Whole, options?: HistoryOptions): AsyncGenerator<TransferEvent, void> {
    return beginNow(() => this.#history(id, snapshot(options, requests.historyOptions)));
  }

  async *#history(id: Whole, options: HistoryOptions): AsyncGenerator<TransferEvent, void> {
    const path = `${aboutWallet(id).path}/history`;
    const query: Record<string, string | number | undefined> = {
      limit: 100,
      from_ms: options.fromMs,
      to_ms: options.toMs,
      order: options.order,
      reference: options.reference,
    };
    for (;;) {
      const page = await this.#router.call(
        { method: "GET", path, query, answer: answers.history },
        this.#deadline(options, requests.historyOptions),
      );
      yield* page.events;
      if (page.next === null) return;
      query.cursor = page.next;
      query.limit = 1000;
    }
  }

  /** Makes new money. */
  async issue(issue: Issue, options?: CallOptions): Promise<Outcome> {
    const body = encode(requests.issue, issue, "issue");
    return this.#move("/v1/issues", body, this.#deadline(options));
  }

  /** Takes final money out of the ledger. */
  async redeem(redemption: Redemption, options?: CallOptions): Promise<Outcome> {
    const body = encode(requests.redemption, redemption, "redemption");
    return this.#move("/v1/redemptions", body, this.#deadline(options));
  }

  /** Pays, and returns at the tier asked for. `settle` gives the outcome that is terminal. */
  async transfer(payment: Payment | Split | Refund, options?: CallOptions): Promise<Outcome> {
    const body = encode(requests.payment, payment, "payment");
    const deadline = this.#deadline(options);
    try {
      return await this.#move("/v1/transfers", body, deadline);
    } catch (error) {
      if (caught(error).code !== "capped" || caught(error).effect === "none") throw error;
    }
    // Every resend may meet the same cap, so none would ever tell what the lost try did.
    return aboutAnEarlierCall(() => this.#move("/v1/transfers/cancel", body, deadline));
  }

  /**
   * Ends the doubt about a payment whose error had the effect `unknown`. If it was accepted, this
   * gives its status and undoes nothing. Otherwise it is rejected as `cancelled`, which uses up its key.
   */
  cancel(payment: Payment | Split | Refund, options?: CallOptions): Promise<Outcome> {
    return aboutAnEarlierCall(() => {
      const body = encode(requests.payment, payment, "payment");
      return this.#move("/v1/transfers/cancel", body, this.#deadline(options));
    });
  }

  /**
   * Makes any number of payments, and gives each one's outcome or error, in order. It gives up once
   * the deadline has passed with no row decided. If a row is malformed, it throws and sends none.
   */
  async batch(
    payments: readonly (Payment | Split | Refund)[],
    options?: CallOptions,
  ): Promise<(Outcome | TollgateError)[]> {
    const bodies = encode(requests.payments, payments, "payments");
    const limits = snapshot(options, requests.callOptions);
    return sendBatch(this.#router, bodies, () => this.#deadline(limits));
  }

  /**
   * Makes up to 16 payments and holds whose payers are of one family: all of them, in order, or none.
   * If one is rejected, so are the others, and their `caused_by` names it. A payee of another family
   * may still return its member. After an error, send the same group again: that never pays twice.
   */
  async group(members: readonly Member[], options?: CallOptions): Promise<Outcome[]> {
    const transfers = requests.encodeGroup(members);
    const isOfMember = (outcome: Outcome, at: number): boolean =>
      transfers[at] !== undefined && requests.isOutcomeOf(transfers[at], outcome);
    const call: Call<{ results: Outcome[] }> = {
      method: "POST",
      path: "/v1/transfers/batch",
      body: JSON.stringify({ atomic: true, transfers }),
      ...(transfers[0] && { wallet: requests.ownerOf(transfers[0]) }),
      answer: answers.groupResults,
      matches: ({ results }) => results.length === transfers.length && results.every(isOfMember),
    };
    return (await this.#call(call, options)).results;
  }

  /** A transfer's status once it satisfies `wait`, or as it was last seen before the deadline. */
  lookup(id: string, options: LookupOptions = {}): Promise<Outcome> {
    return aboutAnEarlierCall(async () => {
      const { wait = "instant", ticket, ...limits } = snapshot(options, requests.lookupOptions);
      const path = `/v1/transfers/${encode(requests.transferId, id, "id")}`;
      const deadline = this.#deadline(limits);
      const matches = (outcome: Outcome): boolean => outcome.id === id;
      let last: Outcome | undefined;
      let adopted: string | null | undefined;
      for (;;) {
        const timeout_ms = Math.ceil(
          Math.min(LOOKUP_WAIT_MAX_MS, Math.max(1, deadline.leftMs / 3)),
        );
        const query = { wait, timeout_ms, ticket: ticket ?? adopted ?? undefined };
        try {
          last = await this.#router.call(
            {
              method: "GET",
              path,
              query,
              answer: answers.outcome,
              matches,
              waits: wait !== "instant",
            },
            deadline,
          );
        } catch (error) {
          if (last && caught(error).transient) return last;
          // A token that can only read is told a ticket, but may not show it.
          if (caught(error).code !== "forbidden" || !adopted) throw error;
          adopted = null;
          continue;
        }
        if (satisfies(last, wait) || !(await deadline.pause())) return last;
        if (adopted === undefined) adopted = last.ticket;
      }
    });
  }

  /** Follows a payment until it is terminal. If that throws, call it again. */
  settle(payment: Outcome, limits?: CallOptions): Promise<Outcome> {
    return aboutAnEarlierCall(async () => {
      const [outcome, options] = [structuredClone(payment), snapshot(limits, requests.callOptions)];
      const { id, ticket } = outcome;
      if (answers.isTerminal(outcome)) return payment;
      // To send a tentative payment again would be a new attempt after a failover. Once its debit is
      // committed a resend only waits, and unlike a lookup it needs no scope that paying did not.
      // A member of a group is never sent alone.
      const resend = outcome.status === "debited" && !outcome.group && paymentOf(outcome);
      const asPayer = resend
        ? this.transfer(resend, options)
        : this.lookup(id, { ...options, ticket, wait: "safe" });
      const latest = await asPayer.catch((error: unknown) => {
        if (caught(error).code !== "forbidden") throw error;
        return this.#followAsReader(outcome, options);
      });
      if (answers.isTerminal(latest)) return latest;
      const detail = `${id} is still ${latest.status}`;
      throw new TollgateError({ code: "unavailable", detail, status: 503, id });
    });
  }

  /** A reader may neither show a ticket nor pay again, so it learns only what has the ID. */
  async #followAsReader(outcome: Outcome, options?: CallOptions): Promise<Outcome> {
    const { id } = outcome;
    const existing = await this.lookup(id, { ...options, wait: "safe" });
    const content = (it: Outcome): unknown[] => [it.to, it.amount, paymentOf(it)];
    if (isDeepStrictEqual(content(existing), content(outcome))) return existing;
    if (outcome.ticket && existing.status !== "tentative") {
      return { ...outcome, status: "reverted", reason: "superseded", ticket: null };
    }
    const detail = `another transfer now has the ID ${id}`;
    throw new TollgateError({ code: "conflict", detail, status: 409, id, existing });
  }

  /** Holds money for payments that name its `id` as their `hold`. Check that it is `active`. */
  async authorize(authorization: Authorization, options?: CallOptions): Promise<Hold> {
    const body = encode(requests.authorization, authorization, "authorization");
    const call: Call<Hold> = {
      method: "POST",
      path: "/v1/holds",
      body: JSON.stringify(body),
      wallet: body.from,
      answer: answers.hold,
      matches: (hold) => hold.id === requests.idOf(body) && String(hold.amount) === body.amount,
    };
    return this.#call(call, options);
  }

  /** What has become of a hold. */
  hold(id: string, options?: CallOptions): Promise<Hold> {
    return aboutAnEarlierCall(() => this.#call(aboutHold(id), options));
  }

  /** A wallet's active holds, the first to expire first. Each page of 1,000 has its own deadline. */
  async holds(wallet: Whole, options?: CallOptions): Promise<Hold[]> {
    const limits = snapshot(options, requests.callOptions);
    const found: Hold[] = [];
    let cursor: string | undefined;
    do {
      const call: Call<{ holds: Hold[]; next: string | null }> = {
        method: "GET",
        path: `${aboutWallet(wallet).path}/holds`,
        query: { limit: 1000, cursor },
        answer: answers.holds,
        matches: ({ holds }) => holds.every((it) => it.from === BigInt(wallet)),
      };
      const page = await this.#call(call, limits);
      found.push(...page.holds);
      cursor = page.next ?? undefined;
    } while (cursor);
    return found;
  }

  /** Releases what a hold has left. If it has ended already, `status` says how. */
  async void(id: string, options?: CallOptions): Promise<Hold> {
    const read = aboutHold(id);
    const matches = (hold: Hold): boolean => hold.id === id && hold.status !== "active";
    return this.#call({ ...read, method: "POST", path: `${read.path}/void`, matches }, options);
  }

  /**
   * Pays the unpaid rows of a named run, such as a payroll. Check that it is `completed`. After an
   * error, call it again: no row is paid twice. The `run` of a `conflict` says what differs.
   * If rows are unpaid while an earlier try may still pay them, it rejects with `unavailable`. To give
   * such a run up, amend it to its paid rows.
   */
  async payRun(run: runs.RunRequest, options?: CallOptions): Promise<Run> {
    return this.#call(runs.paying(run), options);
  }

  /** What has become of each row of a run. */
  run(name: string, options: CallOptions & { owner?: Whole | undefined } = {}): Promise<Run> {
    return aboutAnEarlierCall(() => {
      const deadline = this.#deadline(options, runs.runOptions);
      return this.#router.call(runs.reading(name, options.owner?.toString()), deadline);
    });
  }

  /**
   * Stops a wallet from paying, or lets it pay again. This needs the `freeze` scope. It fails with
   * `conflict` if it would undo a change that was made during the call.
   */
  async setFrozen(id: Whole, frozen: boolean, options?: CallOptions): Promise<Wallet> {
    const deadline = this.#deadline(options);
    const read: Call<Wallet> = { ...aboutWallet(id), method: "GET", answer: answers.wallet };
    const { freeze_version } = await this.#router.call(read, deadline);
    const change: Call<Wallet> = {
      ...read,
      method: "PATCH",
      body: JSON.stringify(freeze_version ? { frozen, freeze_version } : { frozen }),
      matches: (wallet) => wallet.id === BigInt(id) && wallet.frozen === frozen,
    };
    return this.#router.call(change, deadline);
  }

  /**
   * Sets a wallet's floor, its ceiling or both. This needs the `admin` scope. It fails with `conflict`
   * if it would undo a change that was made since `bounds_version` was read.
   */
  async setBounds(id: Whole, bounds: BoundsChange, options?: CallOptions): Promise<Wallet> {
    const [body, deadline] = [
      encode(requests.boundsChange, bounds, "bounds"),
      this.#deadline(options),
    ];
    const read: Call<Wallet> = { ...aboutWallet(id), method: "GET", answer: answers.wallet };
    body.bounds_version ??= (await this.#router.call(read, deadline)).bounds_version;
    const isSet = (wallet: Wallet, name: "min" | "max"): boolean =>
      body[name] === undefined || String(wallet[name]) === String(body[name]);
    const change: Call<Wallet> = {
      ...read,
      method: "PATCH",
      body: JSON.stringify(body),
      matches: (wallet) => wallet.id === BigInt(id) && isSet(wallet, "min") && isSet(wallet, "max"),
    };
    return this.#router.call(change, deadline);
  }

  /**
   * Streams events, and misses or repeats none that is committed. The first has the type `cursor`,
   * and must come within the deadline. After that it reconnects for ever. Every `pending` is followed
   * by its end, which is `withdrawn` if the connection breaks first.
   */
  events(options?: EventOptions): AsyncGenerator<StreamEvent, void> {
    return beginNow(() => this.#events(snapshot(options, requests.eventOptions)));
  }

  async *#events(options: EventOptions): AsyncGenerator<StreamEvent, void> {
    yield* follow(this.#router, options, this.#deadline(options, requests.eventOptions));
  }

  /** Waits until one of the gateways reaches a leader. */
  async ready(options?: CallOptions): Promise<Readiness> {
    return this.#call({ method: "GET", path: "/readyz", answer: answers.readiness }, options);
  }

  /** Every shard's state. */
  async status(options?: CallOptions): Promise<ClusterStatus> {
    return this.#call(
      { method: "GET", path: "/v1/status", answer: answers.clusterStatus },
      options,
    );
  }

  /** Takes a checkpoint, and checks that its money adds up. */
  async audit(options?: CallOptions): Promise<Audit> {
    const path = "/v1/checkpoints";
    return this.#call({ method: "POST", path, answer: answers.audit, isSlow: true }, options);
  }

  #move(path: string, body: Body, deadline: Deadline): Promise<Outcome> {
    const call: Call<Outcome> = {
      method: "POST",
      path,
      body: JSON.stringify(body),
      wallet: requests.ownerOf(body),
      answer: answers.outcome,
      matches: (outcome) => requests.isOutcomeOf(body, outcome),
      isTentative: (outcome) => outcome.status === "tentative",
    };
    return this.#router.call(call, deadline);
  }

  #call<T>(call: Call<T>, options: CallOptions | undefined): Promise<T> {
    return this.#router.call(call, this.#deadline(options));
  }

  /** Every call needs one before it sends anything, so this is where its options are checked. */
  #deadline(options: CallOptions = {}, known: z.ZodType = requests.callOptions): Deadline {
    encode(known, options, "options");
    return new Deadline(options.deadlineMs ?? this.#deadlineMs, options.signal);
  }
}

/** A checked copy. A caller may change its options, or use them again, once the call has returned. */
function snapshot<T extends object>(options: T | undefined, known: z.ZodType): Partial<T> {
  return encode(known, options === undefined ? {} : options, "options") as Partial<T>;
}

/** A generator's own code runs only once it is read. This runs `start` now, and keeps its error for then. */
function beginNow<T>(start: () => AsyncGenerator<T, void>): AsyncGenerator<T, void> {
  try {
    return start();
  } catch (error) {
    return (async function* () {
      yield await Promise.reject<T>(caught(error));
    })();
  }
}

function trust(path: string | undefined): SecureContext {
  if (!path) return createSecureContext();
  try {
    const ca = new TextDecoder().decode(readFileSync(path));
    // TLS would ignore a file that holds no certificate, and then blame the gateway's.
    new X509Certificate(ca);
    return createSecureContext({ ca });
  } catch (error) {
    throw invalidInput(`cannot read a PEM certificate from ${path}: ${(error as Error).message}`);
  }
}

function aboutHold(id: string): Call<Hold> {
  const path = `/v1/holds/${encode(requests.transferId, id, "id")}`;
  const wallet = id.replace(/:.*/, "");
  return { method: "GET", path, wallet, answer: answers.hold, matches: (hold) => hold.id === id };
}

function aboutWallet(id: Whole): {
  path: string;
  wallet: string;
  matches: (answer: { id: bigint }) => boolean;
} {
  const wallet = encode(requests.whole, id, "wallet");
  return { path: `/v1/wallets/${wallet}`, wallet, matches: (answer) => answer.id === BigInt(id) };
}

/** The request that an outcome answers. There is none for one leg alone. */
function paymentOf(outcome: Outcome): Payment | Split | Refund | undefined {
  const { key, from, to, reference, hold, keep, force, up_to, part_of, refund_of } = outcome;
  const amount = outcome.requested ?? outcome.amount;
  if (!from || part_of) return undefined;
  if (refund_of) return { key, from, amount, reference, force, refund_of, leg: outcome.leg };
  const legs = outcome.legs?.map((leg) => ({ to: leg.to, amount: leg.amount })) ?? [];
  return { key, from, reference, hold, keep, force, ...(to ? { to, amount, up_to } : { legs }) };
}

function satisfies(outcome: Outcome, tier: Tier): boolean {
  if (tier === "safe") return answers.isTerminal(outcome);
  return tier === "instant" || outcome.status !== "tentative";
}

/** Whatever a failed request did itself, it has not ruled out the payment that it is about. */
async function aboutAnEarlierCall<T>(call: () => Promise<T>): Promise<T> {
  try {
    return await call();
  } catch (error) {
    throw withEffect(caught(error), "unknown");
  }
}
