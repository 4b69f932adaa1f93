import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Dev, take, wallet } from "./cluster.js";

const { ledger } = await Dev.start();

test("a period has its events with running balances, and a past balance agrees", async () => {
  const from = await wallet(ledger, 0, 100);
  for (const amount of [1, 2, 3]) {
    await sleep(20);
    await ledger.redeem({ key: String(amount), from, amount });
  }
  const times = (await take(ledger.history(from))).map((it) => it.at_ms ?? 0);
  const [toMs, , fromMs = 0] = times;
  const period = await take(ledger.history(from, { fromMs, toMs, order: "oldest" }));
  assert.deepEqual(
    period.map((it) => it.balance_after),
    [99n, 97n],
  );
  const then = await ledger.balanceAt(from, fromMs);
  assert.deepEqual([then.final, then.complete], [99n, true]);
  await assert.rejects(ledger.balanceAt(from, 1.5), { code: "invalid_input" });
});
