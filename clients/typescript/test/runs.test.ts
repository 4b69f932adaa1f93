import assert from "node:assert/strict";
import { test } from "node:test";
import { TollgateError } from "../src/index.js";
import { connect, Dev, serve, wallet } from "./cluster.js";

const { ledger } = await Dev.start();

test("a run is paid once, and other rows need its revision", async () => {
  const [from, to] = [await wallet(ledger, 0, 100), await wallet(ledger, 1)];
  const run = { name: "jan", owner: from, rows: [{ from, to, amount: 10, reference: "January" }] };
  assert.equal((await ledger.payRun({ ...run, dry_run: true })).status, "ready");
  for (const earlier of [false, true]) {
    const paid = await ledger.payRun({ ...run, count: 1, total: 10 });
    assert.deepEqual([paid.status, paid.rows[0]?.earlier], ["completed", earlier]);
  }
  const longer = { ...run, rows: [...run.rows, { from, to, amount: 5 }] };
  const conflict: unknown = await ledger.payRun(longer).catch((error: unknown) => error);
  assert(conflict instanceof TollgateError);
  assert.equal(conflict.run?.rows[1]?.status, "conflict");
  const amended = await ledger.payRun({ ...longer, amend: conflict.run.revision });
  assert.deepEqual([amended.status, (await ledger.wallet(to)).final], ["completed", 15n]);
  assert.equal((await ledger.run("jan", { owner: from })).rows.length, 2);
  await assert.rejects(ledger.run("jan"), { code: "not_found" });
});

test("unpaid rows are in doubt while an earlier try may pay them", async () => {
  for (const status of ["declined", "incomplete", "completed"]) {
    let tries = 0;
    const url = await serve((_, response) => {
      if (tries++ === 0) return response.destroy();
      const run = { name: "jan", owner: null, revision: 0, status, detail: null };
      response.setHeader("content-type", "application/json");
      return response.end(JSON.stringify({ ...run, rows: [], missing: [] }));
    });
    const pay = () => connect({ url }).payRun({ name: "jan", rows: [] });
    if (status !== "completed")
      await assert.rejects(pay, { effect: "unknown", code: "unavailable" });
    assert.equal((await pay()).status, status);
  }
});
