import assert from "node:assert/strict";
import { test } from "node:test";
import { Dev, take } from "./cluster.js";

const { ledger } = await Dev.start();

test("an asset stays among its own wallets, and the audit adds it up", async () => {
  const asset = "EUR";
  assert.equal(await ledger.openWallets([901, 902], { asset }), 2);
  await ledger.openWallets([903]);
  await assert.rejects(ledger.openWallets([901]), { code: "asset_mismatch" });
  await assert.rejects(ledger.openWallets([904], { asset: "eur" }), { code: "invalid_input" });
  assert.equal((await ledger.issue({ key: "a", to: 901, amount: 9 })).reason, "asset_mismatch");
  assert.equal((await ledger.issue({ key: "b", to: 901, amount: 9, asset })).asset, asset);
  const pay = (to: number) => ledger.transfer({ key: String(to), from: 901, to, amount: 4 });
  assert.equal((await pay(903)).reason, "asset_mismatch");
  assert.equal((await pay(902)).status, "completed");
  await ledger.redeem({ key: "c", from: 902, amount: 1, asset });
  assert.equal((await ledger.wallet(902)).asset, asset);
  assert.deepEqual(
    (await take(ledger.history(902))).map((it) => it.asset),
    [asset, asset],
  );
  const { balanced, assets } = await ledger.audit();
  assert.deepEqual([balanced, assets.EUR?.issued, assets.EUR?.final], [true, 8n, 8n]);
});
