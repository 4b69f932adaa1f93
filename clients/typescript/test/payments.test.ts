import assert from "node:assert/strict";
import { test } from "node:test";
import { newKey, type Outcome, type Payment, TollgateError } from "../src/index.js";
import { connect, deadUrl, Dev, take, wallet } from "./cluster.js";

const dev = await Dev.start();
const { ledger } = dev;

async function order(funds = 100): Promise<Payment & { from: bigint; to: bigint }> {
  return {
    key: "k",
    from: await wallet(ledger, 0, funds),
    to: await wallet(ledger, 1),
    amount: 10,
  };
}

function losingTheFirstAnswer(): Promise<string> {
  let answers = 0;
  return dev.proxy((answer) => (answers++ === 0 ? null : answer));
}

function words(results: (Outcome | TollgateError)[]): string[] {
  return results.map((it) => (it instanceof TollgateError ? `${it.code} ${it.effect}` : it.status));
}

test("a wallet's life keeps every digit", async () => {
  const [id, amount] = [2n ** 64n - 1n, 2n ** 62n + 1n];
  await ledger.openWallets([id]);
  assert.equal((await ledger.issue({ key: "in", to: id, amount })).amount, amount);
  assert.equal((await ledger.wallet(id)).final, amount);
  const audit = await ledger.audit();
  assert(audit.balanced && audit.issued % 2n === 1n);
  await assert.rejects(ledger.closeWallet(id), { code: "wallet_not_empty" });
  assert.equal((await ledger.redeem({ key: "out", from: id, amount })).status, "completed");
  await ledger.closeWallet(id);
  const moves = (await take(ledger.history(id))).map((it) => [it.debit, it.credit, it.amount]);
  assert.deepEqual(moves, [
    [id, null, amount],
    [null, id, amount],
  ]);
  await assert.rejects(ledger.openWallets([id, id - 1n]), { code: "wallet_closed" });
  assert.equal((await ledger.wallet(id - 1n)).closed, false);
});

test("any number of wallets are read in order", async () => {
  assert.equal((await ledger.ready()).shards, 2);
  const ids = Array.from({ length: 2500 }, (_, at) => 10n ** 19n + BigInt(at));
  await ledger.openWallets(ids.slice(1));
  const found = (await ledger.wallets(ids)).map((it) => it?.id);
  assert.deepEqual(found, [undefined, ...ids.slice(1)]);
});

test("an inexact number or a misspelt field is refused before anything is sent", async () => {
  const payment = await order();
  for (const fault of [{ amount: 2 ** 53 }, { amount: 1.5 }, { to: 2n ** 64n }, { dryRun: true }]) {
    const refusal = { code: "invalid_input", effect: "none", status: null };
    await assert.rejects(ledger.transfer({ ...payment, ...fault }), refusal);
    await assert.rejects(ledger.batch([payment, { ...payment, key: "2", ...fault }]), refusal);
  }
  assert.equal((await ledger.wallet(payment.from)).final, 100n);
});

test("every tier settles, even if the first gateway is dead", async () => {
  const [client, payment] = [connect({ url: [await deadUrl(), dev.url] }), await order()];
  for (const [tier, status] of [
    ["instant", "tentative"],
    ["fast", "debited"],
    ["safe", "completed"],
  ] as const) {
    const outcome = await client.transfer({ ...payment, key: newKey(), tier });
    assert.equal(outcome.status, status);
    assert.equal((await client.settle(structuredClone(outcome))).status, "completed");
  }
  assert.equal((await client.wallet(payment.to)).final, 30n);
});

test("a lost answer is asked for again, pays once, and is never called tentative", async () => {
  for (const inBatch of [false, true]) {
    const payment = { ...(await order()), tier: "instant" } as const;
    // The first answer is lost. The second try gets it, as if the debit had not committed yet.
    const answers: string[] = [];
    const url = await dev.proxy((answer) => (answers.push(answer), answers.at(-2) ?? null));
    const client = connect({ url });
    const results = inBatch ? await client.batch([payment]) : [await client.transfer(payment)];
    assert.match(String(answers[0]), /"tentative"/);
    assert.match(words(results).join(), /^(debited|completed)$/);
    assert.equal((await ledger.wallet(payment.from)).final, 90n);
  }
});

test("a lost answer to a payment above the cap ends in a status", async () => {
  const payment = {
    ...(await order(1e12)),
    amount: 1e12,
    tier: "instant",
    downgrade: false,
  } as const;
  await assert.rejects(ledger.transfer(payment), { code: "capped", cap: "amount", effect: "none" });
  const outcome = await connect({ url: await losingTheFirstAnswer() }).transfer(payment);
  assert.deepEqual([outcome.status, outcome.reason], ["rejected", "cancelled"]);
});

test("doubt outlasts later tries that surely failed", async () => {
  const payment = await order();
  await ledger.transfer(payment);
  const other = { ...payment, amount: 11 };
  await assert.rejects(ledger.transfer(other), { code: "conflict", effect: "none" });
  const client = connect({ url: await losingTheFirstAnswer() });
  await assert.rejects(client.transfer(other), { code: "conflict", effect: "unknown" });
});

test("a conflict shows what its key has paid", async () => {
  const payment = await order();
  const existing = await ledger.transfer(payment);
  await assert.rejects(ledger.transfer({ ...payment, amount: 11 }), { code: "conflict", existing });
  const [row] = await ledger.batch([{ ...payment, amount: 11 }]);
  assert.deepEqual((row as TollgateError).existing, existing);
});

test("an answer that is for another request is never taken", async () => {
  const payment = await order();
  const overdraft = { ...payment, key: "overdraft", amount: 1000 };
  let cached: string | undefined;
  const client = connect({ url: await dev.proxy((answer) => (cached ??= answer)) });
  const calls: ((it: Payment) => Promise<unknown>)[] = [
    (it) => client.transfer(it),
    (it) => client.lookup(`${it.from}:${it.key}`),
    (it) => client.wallet(it === payment ? it.from : it.to),
  ];
  for (const call of calls) {
    await call(payment);
    await assert.rejects(call(overdraft), { code: "bad_gateway", effect: "unknown" });
    cached = undefined;
  }
  assert.deepEqual(words(await client.batch([payment])), ["completed"]);
  assert.deepEqual(words(await client.batch([overdraft])), ["bad_gateway unknown"]);
});

test("a thousand calls at once each get their own answer, and history has them all", async () => {
  const payment = await order(1e6);
  const amounts = Array.from({ length: 1000 }, (_, at) => BigInt(at + 1));
  const calls = amounts.map((amount) => ledger.transfer({ ...payment, key: `k${amount}`, amount }));
  assert.deepEqual(
    (await Promise.all(calls)).map((it) => it.amount),
    amounts,
  );
  const history = await take(ledger.history(payment.to));
  assert.deepEqual(
    history.map((it) => it.amount).sort((a, b) => Number(a - b)),
    amounts,
  );
});

test("settle follows a ticket to its revert, and the payee's stream says so", async () => {
  const payment = await order();
  const events = ledger.events({ wallet: payment.to });
  assert.equal((await events.next()).value?.type, "cursor");
  await dev.fault("isolate-leader", 0, 3_600_000);
  const outcome = await ledger.transfer({ ...payment, tier: "instant" });
  assert.equal(outcome.status, "tentative");
  assert.equal(outcome.shard, 0);
  await assert.rejects(ledger.settle(outcome, { deadlineMs: 500 }), { effect: "unknown" });
  await dev.fault("kill-leader", 0);
  const { status, reason } = await ledger.settle(outcome);
  assert.deepEqual([status, reason], ["reverted", "leader_lost"]);
  assert.equal((await ledger.wallet(payment.from)).final, 100n);
  const types: string[] = [];
  for await (const event of events) if ("id" in event && types.push(event.type) === 2) break;
  assert.deepEqual(types, ["pending", "withdrawn"]);
  await dev.fault("heal", 0);
});

test("any_credit includes a payment within a shard, and leaves out a rejection", async () => {
  const payment = await order();
  const to = payment.from + 7_200_000_000n;
  await ledger.openWallets([to]);
  const events = ledger.events({ shard: 0, types: ["any_credit"] });
  await events.next();
  await ledger.transfer({ ...payment, to, key: "too-much", amount: 1000 });
  await ledger.transfer({ ...payment, to });
  let { value: event } = await events.next();
  while (event?.type === "cursor") event = (await events.next()).value;
  await events.return();
  assert(event?.type === "completed");
  assert.equal(event.credit, to);
});

test("a batch goes on through a failover", async () => {
  const payment = await order(2500);
  const rows = Array.from({ length: 2500 }, (_, at) => ({ ...payment, key: `k${at}`, amount: 1 }));
  const [results] = await Promise.all([ledger.batch(rows), dev.fault("kill-leader", 0)]);
  assert.deepEqual(new Set(words(results)), new Set(["completed"]));
  assert.equal((await ledger.wallet(payment.to)).final, 2500n);
  await dev.fault("heal", 0);
});

test("a dead shard's row holds up only the row that it funds, and that payer's later rows", async () => {
  const funding = await order();
  const [from, to] = [await wallet(ledger, 1, 1000), await wallet(ledger, 1)];
  const filler = Array.from({ length: 1000 }, (_, at) => ({ key: `k${at}`, from, to, amount: 1 }));
  const onward = { key: "onward", from: funding.to, to, amount: 10 };
  const rows = [
    funding,
    ...filler,
    { ...onward, after: [`${funding.from}:k`] },
    { ...onward, key: "later" },
  ];
  const requests: string[] = [];
  const client = connect({
    url: await dev.proxy((answer, request) => (requests.push(request), answer)),
  });
  await dev.fault("lose-majority", 0);
  const results = words(await client.batch(rows, { deadlineMs: 7000 }));
  assert.match(String(results[0]), / unknown$/);
  assert.deepEqual(new Set(results.slice(1, -2)), new Set(["completed"]));
  for (const request of requests.filter((it) => /onward|later/.test(it))) {
    assert(request.includes('"key":"k"'), "a row was sent without its funding");
  }
  await dev.fault("heal", 0);
  assert.deepEqual(words(await client.batch(rows)).slice(-2), ["completed", "rejected"]);
});

test("an overdraft that waits for no funds is rejected while a shard is away", async () => {
  const [from, to] = [await wallet(ledger, 1, 1), await wallet(ledger, 1)];
  const debit = { from, amount: 50, wait_for_funds: false };
  await dev.fault("lose-majority", 0);
  const answers = [
    await ledger.transfer({ ...debit, key: "card", to }),
    await ledger.redeem({ ...debit, key: "cash" }),
    await ledger.authorize({ ...debit, key: "hold" }),
  ];
  await dev.fault("heal", 0);
  assert.deepEqual(new Set(answers.map((it) => it.reason)), new Set(["insufficient_funds"]));
});

test("a row waits for the funds that an earlier request brought", async () => {
  const { from, to } = await order(1000);
  const row = { from, to, amount: 1, wait_for_funds: false };
  const rows = Array.from({ length: 1000 }, (_, at) => ({ ...row, key: `k${at}` }));
  const requests: string[] = [];
  const client = connect({
    url: await dev.proxy((answer, request) => (requests.push(request), answer)),
  });
  await client.batch([...rows, { ...row, key: "back", from: to, to: from }]);
  const options = [requests[0], requests.at(-1)].map((it) => it?.includes("wait_for_funds"));
  assert.deepEqual(options, [true, false]);
});

test("a split is followed to its end at every tier, and both sides see its reference", async () => {
  const { from, to } = await order();
  const [nobody, reference] = [2n ** 63n + 1n, 'Order "17" \u20ac\n'];
  const legs = [
    { to, amount: 9 },
    { to: nobody, amount: 1 },
  ];
  for (const tier of ["instant", "fast", "safe"] as const) {
    const end = await ledger.settle(
      await ledger.transfer({ key: tier, from, legs, reference, tier }),
    );
    assert.deepEqual(
      [end.status, end.to, end.amount, end.reference],
      ["partly_refunded", null, 10n, reference],
    );
    assert.deepEqual(
      end.legs?.map((leg) => [leg.to, leg.status]),
      [
        [to, "completed"],
        [nobody, "refunded"],
      ],
    );
    assert.equal((await ledger.lookup(`${end.id}~0`)).status, "completed");
  }
  const [credit] = await take(ledger.history(to));
  assert.deepEqual(
    [credit?.part_of, credit?.leg, credit?.reference],
    [`${String(from)}:safe`, 0, reference],
  );
  assert.equal((await ledger.wallet(from)).final, 73n);
  await assert.rejects(ledger.transfer({ key: "safe", from, legs }), { code: "conflict" });
  for (const bad of [
    { legs: [] },
    { legs, to },
    { legs, reference: "\u20ac".repeat(43) },
    { legs, reference: "\ud800" },
  ]) {
    await assert.rejects(ledger.transfer({ key: "bad", from, ...bad }), {
      code: "invalid_input",
      effect: "none",
    });
  }
});

test("a row of a batch may spend a leg of an earlier one", async () => {
  const { from, to } = await order();
  const results = await ledger.batch([
    {
      key: "k",
      from,
      legs: [
        { to: await wallet(ledger, 0), amount: 1 },
        { to, amount: 9 },
      ],
    },
    { key: "k", from: to, to: from, amount: 9, after: [`${String(from)}:k~1`] },
  ]);
  assert.deepEqual(words(results), ["completed", "completed"]);
});
