// Plays the steps of compare/interfaces.py through this client.

import { createInterface } from "node:readline";
import { Client, type Issue, type Payment, TollgateError } from "../src/index.js";

/** Each operation uses only some of these. */
type Call = Payment &
  Issue & {
    /** A wallet's number, or else the text of a transfer's ID. */
    id: number;
    ids: number[];
    transfers: Payment[];
    frozen: boolean;
    min: number;
    max: number;
    from_ms: number;
    at_ms: number;
    count: number;
  };

const ledger = new Client({ url: process.env.TOLLGATE_URL?.split(" ") });

async function collect(events: AsyncIterable<object>, count = Infinity): Promise<object[]> {
  const all: object[] = [];
  for await (const event of events) if ("id" in event && all.push(event) === count) break;
  return all;
}

const operations: Record<string, (call: Call) => Promise<unknown>> = {
  open: async ({ ids, asset }) => ({ created_count: await ledger.openWallets(ids, { asset }) }),
  close: ({ id }) => ledger.closeWallet(id).then(() => ({ id, closed: true })),
  issue: (call) => ledger.issue(call),
  redeem: (call) => ledger.redeem(call),
  transfer: (call) => ledger.transfer(call),
  batch: ({ transfers }) => ledger.batch(transfers),
  group: ({ transfers }) => ledger.group(transfers),
  lookup: ({ id }) => ledger.lookup(String(id), { wait: "safe" }),
  authorize: (call) => ledger.authorize(call),
  hold: ({ id }) => ledger.hold(String(id)),
  holds: ({ id }) => ledger.holds(id),
  void: ({ id }) => ledger.void(String(id)),
  freeze: ({ id, frozen }) => ledger.setFrozen(id, frozen),
  bound: ({ id, min, max }) => ledger.setBounds(id, { min, max }),
  wallet: ({ id }) => ledger.wallet(id),
  wallets: ({ ids }) => ledger.wallets(ids),
  balance_at: ({ id, at_ms }) => ledger.balanceAt(id, at_ms),
  history: ({ id, reference }) => collect(ledger.history(id, { reference })),
  statement: ({ id, from_ms }) => collect(ledger.history(id, { fromMs: from_ms, order: "oldest" })),
  events: ({ id, count }) => collect(ledger.events({ wallet: id, cursor: "start" }), count),
  status: () => ledger.status(),
  audit: () => ledger.audit(),
};

async function play(step: { op: string; calls: Call[]; lanes: number }): Promise<object | null> {
  const operation = operations[step.op];
  if (!operation) return null;
  const calls: [number, unknown][] = [];
  const [left, began] = [step.calls.entries(), performance.now()];
  const lane = async (): Promise<void> => {
    for (const [index, call] of left) {
      const [sent, answer] = [performance.now(), await operation(call)];
      calls[index] = [(performance.now() - sent) / 1000, Array.isArray(answer) ? answer : [answer]];
    }
  };
  await Promise.all(Array.from({ length: step.lanes }, lane));
  return { seconds: (performance.now() - began) / 1000, calls };
}

for await (const line of createInterface(process.stdin)) {
  const played = await play(JSON.parse(line) as Parameters<typeof play>[0]).catch(
    (error: unknown) => {
      if (!(error instanceof TollgateError)) throw error;
      return { refused: error.code, detail: error.message };
    },
  );
  console.log(
    JSON.stringify(played, (_, it: unknown) => (typeof it === "bigint" ? Number(it) : it)),
  );
}
await ledger.close();
