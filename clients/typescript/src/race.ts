// Nothing tells a slow gateway from a silent one. So it is never given up for another: the others are
// asked beside it, and the first answer counts.

import { Deadline } from "./deadline.js";
import { caught, isGatewaysFault, TollgateError, withEffect } from "./error.js";
import type { Gateway, Rivals } from "./gateway.js";

const STAND_INS_MAX = 3;

export interface Contest<T> {
  /** The gateway to ask first. */
  gateway: Gateway;
  /** One more of these is asked whenever the latest is slow. */
  standIns: () => Gateway[];
  ask: (gateway: Gateway, rivals: Rivals) => Promise<T>;
  /** Whether an answer only says to ask again, so that the slow gateway may still do better. */
  putsOff?: ((answer: T) => boolean) | undefined;
  /** Told when a stand-in has given the answer, or a lasting refusal. */
  onReplaced: (by: Gateway) => void;
}

export interface Won<T> {
  answer: T;
  /** Whether another try may have had an effect too. */
  isInDoubt: boolean;
}

export async function race<T>(contest: Contest<T>, deadline: Deadline): Promise<Won<T>> {
  const underWay = new Map<AbortController, Promise<unknown>>();
  const state = { isInDoubt: false, isOver: false };
  let standIns: Gateway[] | undefined;
  let end: (ending: Promise<T>) => void;

  function ask(gateway: Gateway): Promise<T> {
    const loss = new AbortController();
    const asking = contest.ask(gateway, { lost: loss.signal, onSlow: addStandIn });
    const noting = asking.then(
      () => {
        underWay.delete(loss);
        state.isInDoubt ||= state.isOver;
      },
      (error: unknown) => {
        underWay.delete(loss);
        state.isInDoubt ||= (error as { effect?: string }).effect !== "none";
      },
    );
    underWay.set(loss, noting);
    return asking;
  }

  function addStandIn(): void {
    standIns ??= contest.standIns().slice(0, STAND_INS_MAX);
    const gateway = standIns.shift();
    if (gateway) void standIn(gateway);
  }

  async function standIn(gateway: Gateway): Promise<void> {
    const pauses = new Deadline(deadline.leftMs, undefined);
    while (!state.isOver) {
      const asking = ask(gateway);
      const isLast = await asking.then(
        (answer) => {
          const isPutOff = contest.putsOff?.(answer) ?? false;
          state.isInDoubt ||= isPutOff;
          return !isPutOff;
        },
        (error: unknown) => isLastingRefusal(error),
      );
      if (isLast) {
        settle(asking, gateway);
        return;
      }
      addStandIn();
      if (!(await pauses.pause())) return;
    }
  }

  function settle(asking: Promise<T>, by: Gateway): void {
    if (state.isOver) return;
    state.isOver = true;
    if (by !== contest.gateway) contest.onReplaced(by);
    end(asking);
  }

  async function abandonTheRest(): Promise<void> {
    for (const loss of underWay.keys()) loss.abort();
    await Promise.all(underWay.values());
  }

  try {
    const answer = await new Promise<T>((resolve) => {
      end = resolve;
      const first = ask(contest.gateway);
      const done = (): void => {
        settle(first, contest.gateway);
      };
      first.then(done, done);
    });
    if (underWay.size > 0) await abandonTheRest();
    return { answer, isInDoubt: state.isInDoubt };
  } catch (error) {
    await abandonTheRest();
    throw state.isInDoubt ? withEffect(caught(error), "unknown") : error;
  }
}

function isLastingRefusal(thrown: unknown): boolean {
  if (!(thrown instanceof TollgateError)) return true;
  return !thrown.transient && !isGatewaysFault(thrown);
}
