// On a dev cluster: sending payments and making trouble.

import { get, newKey, patiently, post, sleep } from "./api.js";
import { byId } from "./dom.js";
import { tickets } from "./lookup.js";
import { findUnanswered, whileUnanswered } from "./unanswered.js";

/** How long a leader that is cut off stays in office: time enough to pay through it by hand. */
const HOLD_MS = 4000;
const DOUBLE_CLICK_MS = 1000;
const STAGE_WALLETS = 1_000_000_000;

export function startDev(cluster) {
  const { key } = byId("pay").elements;
  key.value = newKey();
  recall(findUnanswered(cluster));
  onSubmit(byId("pay"), async (fields) => {
    const { id, status, tier, downgraded } = await whileUnanswered(cluster, fields, () => pay(fields));
    key.value = newKey();
    location.hash = id;
    return `Answered ${status} at the ${tier} tier${downgraded ? `, downgraded by the ${downgraded} cap` : ""}.`;
  });
  onSubmit(byId("fault"), ({ action, shard }) => fault(action, Number(shard)));
  byId("stage").onclick = ({ target }) => run(target, stageCascade);
}

function recall(fields) {
  if (!fields) return;
  for (const [name, value] of Object.entries(fields)) byId("pay").elements[name].value = value;
  byId("dev-result").textContent = "This payment's outcome is not known. Press Pay to make it if it was not made: the same key never pays twice.";
}

function onSubmit(form, act) {
  form.onsubmit = (event) => {
    event.preventDefault();
    run(event.submitter, () => act(Object.fromEntries(new FormData(form, event.submitter))));
  };
}

async function run(button, act) {
  const result = act().catch((error) => error.message);
  button.disabled = true;
  // An answer can come between the two halves of a double click, or two presses of Enter.
  const rest = sleep(DOUBLE_CLICK_MS);
  byId("dev-result").textContent = "Waiting for the answer.";
  byId("dev-result").textContent = await result;
  await rest;
  button.disabled = false;
}

async function pay(fields) {
  const outcome = await post("transfers", fields, patiently());
  if (outcome.ticket) tickets.set(outcome.id, outcome.ticket);
  return outcome;
}

async function fault(action, shard) {
  const hold = action === "isolate-leader" ? { hold_ms: HOLD_MS } : {};
  return (await post("faults", { action, shard, ...hold })).ok;
}

/** Pays through a leader that is cut off, spends that onward, and lets it all unwind. */
async function stageCascade() {
  const shard = Number(byId("fault").elements.shard.value);
  const shards = (await get("status")).shards.length;
  const first = (STAGE_WALLETS + 8 * Math.floor(Math.random() * 1e6)) * shards + shard;
  const wallets = [0, 1, 2, 3, 6].map((step) => first + step);
  await post("wallets", { ids: wallets });
  await post("issues", { key: newKey(), to: first, amount: 100 });
  await fault("isolate-leader", shard);
  try {
    const [a, b, c, d, e] = wallets;
    const paid = [];
    // Pending value is spent only while it is fresh, so no payment comes long after its funding.
    for (const [from, to, amount] of [[a, b, 80], [b, c, 50], [b, e, 10], [c, d, 20]]) {
      paid.push(await pay({ key: newKey(), from, to, amount, tier: "instant", downgrade: false }));
    }
    location.hash = paid[3].id;
    for (const { id, ticket } of paid) if (ticket) await get(`transfers/${id}?wait=safe&ticket=${ticket}`);
    return `Shard ${shard}'s leader was cut off, and what it had accepted unwound. The shard is healed.`;
  } finally {
    await fault("heal", shard);
  }
}
