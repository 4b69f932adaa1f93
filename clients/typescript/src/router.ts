// Choosing a gateway, and trying again. Every request can be repeated without harm, because every
// transfer has a key. A hint only chooses among the gateways that the user gave, so no answer can
// draw the token elsewhere.

import { readiness } from "./answers.js";
import { Deadline } from "./deadline.js";
import { caught, isGatewaysFault, type TollgateError, uncommitted, withEffect } from "./error.js";
import { type Gateway, type Request, type Rivals, SILENCE_MAX_MS } from "./gateway.js";
import { type Contest, race, type Won } from "./race.js";

const HINT = /^(?<address>\S+); shard=(?<shard>\d{1,4}); shards=(?<shards>[1-9]\d{0,3})$/;
const REACH = {
  method: "GET",
  path: "/readyz",
  answer: readiness.pick({ shards: true, unreachable: true }),
} as const;
/** How long a gateway has to say which shards it reaches, and how often a stalled stream asks. */
export const SEARCH_MS = 3000;
const AVOID_MS = 10_000;
/** How long a gateway is asked alone if it was chosen only to save time, or because another has just failed. */
const SHORT_HEAD_START_MS = 500;
/** The most of a call's remaining time that it spends on asking whether another gateway is better. */
const SEARCH_SHARE = 0.25;

export interface Call<T> extends Request<T> {
  /** The wallet whose leader answers. The gateway beside that leader is tried first. */
  wallet?: string;
  /** Whether the answer is one that an earlier try, still on its way, could make untrue. */
  isTentative?: (answer: T) => boolean;
  /** The error to give in place of such an answer, if asking again would not settle it. */
  inDoubt?: (answer: T) => TollgateError | undefined;
}

export class Router {
  readonly #gateways: readonly Gateway[];
  readonly #hints = new Map<number, Gateway | undefined>();
  readonly #avoidedUntil = new Map<Gateway, number>();
  readonly #failedAt = new Map<Gateway, number>();
  #usual: Gateway;
  #shards = 1n;

  constructor(gateways: readonly [Gateway, ...Gateway[]]) {
    this.#gateways = gateways;
    this.#usual = gateways[0];
  }

  /** The same gateway, until it fails. */
  get usual(): Gateway {
    return this.#usual;
  }

  get hasChoice(): boolean {
    return this.#gateways.length > 1;
  }

  /** Tries until there is an answer, an error that cannot pass, or no time left. */
  async call<T>(call: Call<T>, deadline: Deadline): Promise<T> {
    const misconfigured = new Set<Gateway>();
    let gateway = this.#hinted(call.wallet) ?? this.#usual;
    let inDoubt = false;
    let doubt: TollgateError | undefined;
    for (;;) {
      try {
        const { answer, isInDoubt } = await this.send(gateway, call, deadline);
        inDoubt ||= isInDoubt;
        if (inDoubt && call.isTentative?.(answer)) throw uncommitted();
        doubt = inDoubt ? call.inDoubt?.(answer) : undefined;
        if (doubt) break;
        return answer;
      } catch (thrown) {
        const error = caught(thrown);
        // One try's refusal says nothing of an earlier try whose answer was lost.
        inDoubt ||= error.effect === "unknown";
        const mayPass = await this.noteFailure(gateway, error, misconfigured, deadline);
        const hasOther = error.status === null && !this.#isAvoided(this.#usual);
        if (!mayPass || !(hasOther ? deadline.leftMs > 1 : await deadline.pause())) {
          throw inDoubt ? withEffect(error, "unknown") : error;
        }
        gateway = this.#usual;
      }
    }
    throw doubt;
  }

  /** Makes one try, which other gateways join if this one is silent for half of the time left. */
  async send<T>(gateway: Gateway, request: Request<T>, deadline: Deadline): Promise<Won<T>> {
    if (!this.hasChoice) {
      const { answer } = await gateway.send(request, deadline, SILENCE_MAX_MS);
      return { answer, isInDoubt: false };
    }
    const hasFailed = (other: Gateway): boolean =>
      other !== gateway && (this.#failedAt.get(other) ?? -Infinity) >= deadline.startMs;
    const hurried = gateway !== this.#usual || this.#gateways.some(hasFailed) ? gateway : undefined;
    const ask = async (asked: Gateway, rivals: Rivals): Promise<T> => {
      const longestMs = asked === hurried ? SHORT_HEAD_START_MS : SILENCE_MAX_MS;
      const headStartMs = Math.min(longestMs, deadline.leftMs / 2);
      const { answer, hint } = await asked.send(request, deadline, headStartMs, rivals);
      this.#learn(hint);
      return answer;
    };
    return this.race({ gateway, ask, putsOff: request.putsOff }, deadline);
  }

  /** Asks one gateway, and the others beside it once it is slow. */
  race<T>(
    contest: Pick<Contest<T>, "gateway" | "ask" | "putsOff">,
    deadline: Deadline,
  ): Promise<Won<T>> {
    const { gateway: slow } = contest;
    const standIns = (): Gateway[] => {
      this.#avoidedUntil.set(slow, performance.now() + AVOID_MS);
      const [all, at] = [this.#gateways, this.#gateways.indexOf(this.#usual)];
      return [...all.slice(at), ...all.slice(0, at)].filter((each) => each !== slow);
    };
    const onReplaced = (by: Gateway): void => {
      if (this.#usual === slow) this.#usual = by;
    };
    return race({ ...contest, standIns, onReplaced }, deadline);
  }

  /**
   * Turns away from a gateway that is at fault, and says whether another try may succeed.
   * `misconfigured` collects the gateways that one call has found to have a lasting fault.
   */
  async noteFailure(
    gateway: Gateway,
    error: TollgateError,
    misconfigured: Set<Gateway>,
    deadline: Deadline,
  ): Promise<boolean> {
    if (isGatewaysFault(error)) {
      this.#failedAt.set(gateway, performance.now());
      this.#avoidedUntil.set(gateway, performance.now() + AVOID_MS);
      const next = (this.#gateways.indexOf(gateway) + 1) % this.#gateways.length;
      const serves = error.code === "unavailable";
      if (serves || this.#gateways.length > 2) await this.leaveForOneThatAnswers(gateway, deadline);
      if (!serves && gateway === this.#usual) this.#usual = this.#gateways[next] ?? gateway;
    }
    if (error.code !== "bad_gateway") return error.transient;
    return misconfigured.add(gateway).size < this.#gateways.length;
  }

  /** Makes another gateway that reaches a wanted shard the usual one. It rejects if none does. */
  async findBetter(
    current: Gateway,
    wanted: (shards: number) => number[],
    deadline: Deadline,
  ): Promise<void> {
    const ask = async (gateway: Gateway): Promise<Gateway> => {
      const { answer } = await gateway.send(REACH, deadline, deadline.totalMs);
      if (wanted(answer.shards).some((shard) => !answer.unreachable.includes(shard)))
        return gateway;
      throw new Error(`${gateway.address} does no better`);
    };
    this.#usual = await Promise.any(this.#gateways.filter((each) => each !== current).map(ask));
  }

  /** Leaves the usual gateway, if another reaches the shard of one of `wallets`. */
  async findBetterFor(wallets: string[], { leftMs, signal }: Deadline): Promise<void> {
    const wanted = (shards: number): number[] =>
      wallets.map((wallet) => Number(BigInt(wallet) % BigInt(shards)));
    const search = new Deadline(Math.min(SEARCH_MS, leftMs * SEARCH_SHARE), signal);
    await this.findBetter(this.#usual, wanted, search).catch(() => undefined);
  }

  async close(): Promise<void> {
    await Promise.all(this.#gateways.map((gateway) => gateway.close()));
  }

  /** A shard is usually down because machines are, and this gateway still serves the others. */
  async leaveForOneThatAnswers(current: Gateway, deadline: Deadline): Promise<void> {
    const at = this.#gateways.indexOf(current);
    for (const other of [...this.#gateways.slice(at + 1), ...this.#gateways.slice(0, at)]) {
      if (this.#usual !== current) return;
      const hasAnswered = await other
        .send(REACH, deadline, Math.min(SEARCH_MS, deadline.leftMs * SEARCH_SHARE))
        .then(
          () => true,
          (error: unknown) => caught(error).status !== null,
        );
      if (hasAnswered && this.#usual === current) this.#usual = other;
    }
  }

  #hinted(wallet: string | undefined): Gateway | undefined {
    if (wallet === undefined) return undefined;
    const gateway = this.#hints.get(Number(BigInt(wallet) % this.#shards));
    return gateway && !this.#isAvoided(gateway) ? gateway : undefined;
  }

  #isAvoided(gateway: Gateway): boolean {
    return performance.now() < (this.#avoidedUntil.get(gateway) ?? 0);
  }

  #learn(header: string): void {
    const { address, shard, shards } = HINT.exec(header)?.groups ?? {};
    if (!address || !shards) return;
    this.#shards = BigInt(shards);
    const gateway = this.#gateways.find((each) => each.address === address.toLowerCase());
    this.#hints.set(Number(shard), gateway);
  }
}
