import assert from "node:assert/strict";
import { test } from "node:test";
import { Dev, take, wallet } from "./cluster.js";

const { ledger } = await Dev.start();

test("a leg is refunded in parts, and by no more than it paid", async () => {
  const [buyer, from] = [await wallet(ledger, 0, 100), await wallet(ledger, 1, 500)];
  const legs = [10, 90].map((amount) => ({ to: from, amount }));
  const { id: refund_of } = await ledger.transfer({ key: "order", from: buyer, legs });
  const refund = { from, refund_of, leg: 1 };
  const first = await ledger.transfer({ ...refund, key: "a", amount: 60, tier: "fast" });
  const { status, to, leg } = await ledger.settle(first);
  assert.deepEqual([first.status, status, to, leg], ["debited", "completed", buyer, 1]);
  const rest = await ledger.batch(
    [31, 30].map((amount) => ({ ...refund, key: String(amount), amount })),
  );
  assert.deepEqual(
    rest.map((it) => ("reason" in it ? it.reason : it)),
    ["exceeds_payment", null],
  );
  const counted = (await take(ledger.history(from))).filter((it) => it.type === "counted");
  assert.deepEqual(
    counted.map((it) => [it.refund_of, it.refundable]),
    [0n, 30n].map((left) => [refund_of, left]),
  );
});
