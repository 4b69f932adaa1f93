// Prints this process's CPU time for each kind of call, beside that of the bare HTTP library.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Pool } from "undici";
import { newKey, type Payment } from "../src/index.js";
import { Dev, take } from "./cluster.js";

async function time(name: string, count: number, work: () => Promise<unknown[]>): Promise<void> {
  const [start, cpu] = [performance.now(), process.cpuUsage()];
  const results = await work();
  const { user, system } = process.cpuUsage(cpu);
  const [rate, each] = [(1000 * count) / (performance.now() - start), (user + system) / count];
  console.log(
    `${name.padEnd(28)} ${rate.toFixed(0).padStart(7)}/s ${each.toFixed(1).padStart(7)} µs of CPU each`,
  );
  assert.equal(
    results.filter((it) => (it as { status?: unknown }).status === "completed").length,
    count,
  );
}

async function inLanes(
  lanes: number,
  count: number,
  call: () => Promise<unknown>,
): Promise<unknown[]> {
  const results: unknown[] = [];
  const lane = async (): Promise<void> => {
    for (let at = 0; at < count / lanes; at++) results.push(await call());
  };
  await Promise.all(Array.from({ length: lanes }, lane));
  return results.flat();
}

test("timing", async () => {
  const { url, ledger } = await Dev.start();
  const wallets = Array.from({ length: 1000 }, (_, at) => at + 1);
  await ledger.openWallets([...wallets, 2000]);
  await Promise.all(wallets.map((to) => ledger.issue({ key: "in", to, amount: 1e9 })));
  const payment = (): Payment => ({
    key: newKey(),
    from: 1 + Math.floor(1000 * Math.random() ** 4),
    to: 2000,
    amount: 1,
  });
  const pool = new Pool(url);
  const bare = async (): Promise<unknown> => {
    const body = JSON.stringify(payment());
    return (await pool.request({ method: "POST", path: "/v1/transfers", body })).body.json();
  };
  const transfer = (): Promise<unknown> => ledger.transfer(payment());
  async function* credits(): AsyncGenerator {
    for await (const it of ledger.events({ wallet: 2000, cursor: "start" }))
      if ("id" in it) yield it;
  }
  for (let round = 0; round < 3; round++) {
    await time("bare library, 100 at a time", 20_000, () => inLanes(100, 20_000, bare));
    await time("transfer, 100 at a time", 20_000, () => inLanes(100, 20_000, transfer));
    await time("bare library, 1 at a time", 500, () => inLanes(1, 500, bare));
    await time("transfer, 1 at a time", 500, () => inLanes(1, 500, transfer));
    await time("transfer, 20,000 at once", 20_000, () => inLanes(20_000, 20_000, transfer));
    await time("batch of 10", 5000, () =>
      inLanes(1, 500, () => ledger.batch(Array.from({ length: 10 }, payment))),
    );
    const rows = Array.from({ length: 200_000 }, payment);
    await time("batch of 200,000", rows.length, () => ledger.batch(rows));
    await time("events", 200_000, () => take(credits(), 200_000));
    await time("history", 200_000, () => take(ledger.history(2000), 200_000));
  }
  await pool.close();
});
