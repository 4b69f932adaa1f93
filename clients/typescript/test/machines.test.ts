import assert from "node:assert/strict";
import { subscribe } from "node:diagnostics_channel";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { inspect } from "node:util";
import type { DiagnosticsChannel } from "undici";
import { connect, machines, wallet } from "./cluster.js";

const { options, processes, newToken } = await machines();
const ledger = connect(options);

async function leaderOf(shard: number): Promise<number> {
  return options.url.indexOf(`https://${String((await ledger.status()).shards[shard]?.gateway)}`);
}

test("TLS and tokens are checked, and their errors come at once", async () => {
  const to = await wallet(ledger, 0, 5);
  const token = await newToken("read");
  const reader = connect({ ...options, token });
  const start = performance.now();
  assert.equal((await reader.wallet(to)).final, 5n);
  const issue = { key: "k", to, amount: 1 };
  await assert.rejects(reader.issue(issue), { code: "forbidden", effect: "none" });
  await assert.rejects(connect({ ...options, token: "wrong" }).wallet(to), { status: 401 });
  const untrusting = connect({ url: options.url, token });
  await assert.rejects(untrusting.issue(issue), {
    code: "bad_gateway",
    effect: "none",
    message: /certificate/,
  });
  assert(performance.now() - start < 10_000);
  const error: unknown = await untrusting.wallet(to).catch((thrown: unknown) => thrown);
  assert(!inspect([error, reader], { depth: 9 }).includes(token.trim()));
});

test("a certificate file reads the same as Windows saves it, and a wrong file is named", async () => {
  const ca = `${options.ca}.windows`;
  writeFileSync(ca, "\ufeff" + readFileSync(options.ca, "utf8").replaceAll("\n", "\r\n"));
  assert((await connect({ ...options, ca }).status()).id);
  writeFileSync(ca, "no certificate");
  assert.throws(() => connect({ ...options, ca }), {
    code: "invalid_input",
    message: /ca.pem.windows/,
  });
});

test("payments go to the gateway beside their leader", async () => {
  let origin: unknown;
  subscribe("undici:request:create", (message) => {
    origin = (message as DiagnosticsChannel.RequestCreateMessage).request.origin;
  });
  for (const shard of [0, 1] as const) {
    const to = await wallet(ledger, shard);
    const [client, leader] = [connect(options), await leaderOf(shard)];
    await client.issue({ key: "k", to, amount: 1 });
    const resend = client.issue({ key: "k", to, amount: 1 });
    assert.equal(origin, options.url[leader]);
    await resend;
  }
});

test("a token that can only read can settle a payment", async () => {
  const [from, to] = [await wallet(ledger, 0, 1), await wallet(ledger, 1)];
  const paid = await ledger.transfer({ key: "k", from, to, amount: 1 });
  const reader = connect({ ...options, token: await newToken("read") });
  assert.equal((await reader.settle({ ...paid, status: "debited" })).status, "completed");
});

test("and does not settle a lost payment by another under its key", async () => {
  const [from, to] = [await wallet(ledger, 0, 1), await wallet(ledger, 1)];
  const other = await ledger.transfer({ key: "k", from, to, amount: 1 });
  const reader = connect({ ...options, token: await newToken("read") });
  const lost = { ...other, amount: 90n, status: "debited" } as const;
  await assert.rejects(reader.settle(lost), { code: "conflict", existing: other });
});

test("when a machine dies under load, each payment is made once and each event comes once", async () => {
  const [from, to] = [await wallet(ledger, 0, 1000), await wallet(ledger, 1)];
  const victim = await leaderOf(0);
  const url = [...options.url.slice(victim), ...options.url.slice(0, victim)];
  const payer = connect({ ...options, url, token: await newToken("transfer") });
  const paid: string[] = [];
  const pay = async (lane: number): Promise<void> => {
    for (let at = 0; at < 40; at++) {
      if (lane === 0 && at === 10) processes[victim]?.kill("SIGKILL");
      const tier = (["instant", "fast", "safe"] as const)[(lane + at) % 3];
      const outcome = await payer.transfer({ key: `${lane}-${at}`, from, to, amount: 1, tier });
      const { status, key } = await payer.settle(outcome);
      if (status === "completed") paid.push(key);
      else assert.deepEqual([tier, status], ["instant", "reverted"]);
    }
  };
  const payAll = async (): Promise<void> => {
    await Promise.all([0, 1, 2, 3, 4, 5].map(pay));
    paid.push((await payer.transfer({ key: "last", from, to, amount: 1 })).key);
  };
  const credited: string[] = [];
  const listen = async (): Promise<void> => {
    for await (const event of connect({ ...options, url }).events({
      wallet: to,
      cursor: "start",
    })) {
      if (event.type === "credited") credited.push(event.key);
      if (credited.at(-1) === "last") return;
    }
  };
  await Promise.all([payAll(), listen()]);
  assert.deepEqual(credited.sort(), paid.sort());
  assert.equal((await ledger.wallet(to)).final, BigInt(paid.length));
  assert.equal((await ledger.wallet(from)).final, BigInt(1000 - paid.length));
  assert.notEqual(await leaderOf(0), victim);
});
