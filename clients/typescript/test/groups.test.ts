import assert from "node:assert/strict";
import { test } from "node:test";
import type { Member } from "../src/index.js";
import { Dev, wallet } from "./cluster.js";

const { ledger } = await Dev.start();

test("a group is paid whole and once, or rejected whole", async () => {
  const [bonus, to] = [await wallet(ledger, 0, 30), await wallet(ledger, 1)];
  const cash = bonus + 3840n * 10n ** 12n;
  await ledger.openWallets([cash]);
  await ledger.issue({ key: "cash", to: cash, amount: 50 });
  const order = (key: string, amount: number): Member[] => [
    { key, from: bonus, to, amount: 30 },
    { key, from: cash, to, amount },
    { key: `${key}-tip`, kind: "hold", from: cash, amount: 5 },
  ];
  const failed = await ledger.group(order("a", 46));
  assert.deepEqual(
    failed.map((it) => it.caused_by ?? it.reason),
    [failed[2]?.id, failed[2]?.id, "insufficient_funds"],
  );
  const paid = await ledger.group(order("b", 45));
  assert.deepEqual(await ledger.group(order("b", 45)), paid);
  assert.deepEqual(
    paid.map((it) => [it.status, it.group, it.member]),
    [0, 1, 2].map((member) => ["completed", paid[0]?.id, member]),
  );
  assert.equal((await ledger.wallet(to)).final, 75n);
  await assert.rejects(ledger.group(order("b", 44)), { code: "conflict", effect: "none" });
  await assert.rejects(ledger.group([]), { code: "invalid_input" });
});
