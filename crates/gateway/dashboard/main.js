// Asks for the status once a second, while the page is in view, and hands it to each part.

import { get, signIn, sleep } from "./api.js";
import { watchReverts } from "./cascade.js";
import { startDev } from "./dev.js";
import { byId, count, total } from "./dom.js";
import { refreshLookup, startLookup } from "./lookup.js";
import { showShards } from "./shards.js";
import { difference, showTraffic } from "./traffic.js";

const PERIOD_MS = 1000;
/** After a longer gap the page starts afresh, rather than read through all that it missed. */
const GAP_MS_MAX = 30_000;

let last = null;

function show(status) {
  if (last?.id !== status.id || status.at_ms - last.at_ms > GAP_MS_MAX) last = null;
  if (last?.at_ms === status.at_ms) return;
  const change = last && difference(last, status);
  showHeader(status);
  showTraffic(status, change);
  showShards(status, change);
  if (change) watchReverts(last.cursor, change);
  last = status;
}

function showHeader({ id, dev, healthy, shards }) {
  const replicas = shards.flatMap((shard) => shard.replicas);
  const leaderless = shards.filter((shard) => shard.leader === null).length;
  if (leaderless) showHealth("bad", `${count(leaderless, "shard")} without a leader`);
  else showHealth(...(healthy ? ["good", "healthy"] : ["unsure", "degraded"]));
  byId("summary").textContent = [
    `${dev ? "dev cluster" : "cluster"} ${id.slice(0, 8)}`,
    count(shards.length, "shard"),
    `${replicas.filter((replica) => replica.up).length} of ${count(replicas.length, "replica")} up`,
    count(total(shards.map((shard) => shard.wallets)), "wallet"),
  ].join(" · ");
  byId("dev").hidden = !dev;
}

function showHealth(mood, text) {
  Object.assign(byId("health"), { className: `pill ${mood}`, textContent: text });
}

async function poll() {
  const status = await get("status").catch((error) => error);
  const failed = status instanceof Error;
  const needsToken = ["unauthenticated", "forbidden"].includes(status.code);
  document.body.classList.toggle("stale", failed);
  byId("sign-in").hidden = !needsToken;
  if (!failed) return show(status);
  showHealth("bad", needsToken ? "sign in to see the cluster" : status.code ? status.message : "the gateway does not answer");
}

async function repeat(step) {
  for (;;) await Promise.all([document.hidden || step(), sleep(PERIOD_MS)]);
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  signIn(event.target.elements.token.value);
  event.target.reset();
};
startLookup();
startDev();
repeat(poll);
repeat(refreshLookup);
