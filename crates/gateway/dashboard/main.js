// Asks for the status once a second, while the page is in view, and hands it to each part.

import { showAdvice } from "./advice.js";
import { get, hasToken, signIn, signOut, sleep } from "./api.js";
import { recallReverts, watchReverts } from "./cascade.js";
import { startDev } from "./dev.js";
import { byId, clock, count, total } from "./dom.js";
import { refreshLookup, startLookup } from "./lookup.js";
import { showMachines } from "./machines.js";
import { showShards } from "./shards.js";
import { difference, showTraffic } from "./traffic.js";
import { forgetUnanswered } from "./unanswered.js";

const PERIOD_MS = 1000;
const MACHINES_PERIOD_MS = 5000;
/** A period, and the second for which a gateway waits for a dead replica, with some to spare. */
const CURRENT_MS_MAX = 3000;
const ANSWER_MS_MAX = 8000;
/** After a longer gap the page starts afresh, rather than read through all that it missed. */
const GAP_MS_MAX = 30_000;

/** The ID of the cluster that the page shows. */
let cluster = null;
let last = null;
/** The last status in which every shard had a leader. No other has a cursor for all shards. */
let lastLed = null;
let outside = null;
let gatewayUrls = [];
let staleTimer;
/** Whether a status has been given for the token, since it was entered or the page was loaded. */
let isTokenAccepted = false;
let outsideAskedAt = -Infinity;

function show(status) {
  // Every part of the page remembers something of its cluster.
  if (cluster && cluster !== status.id) return location.reload();
  if (!cluster) startDev((cluster = status.id));
  if (status.at_ms - last?.at_ms > GAP_MS_MAX) last = null;
  showHeader(status);
  showTrouble(status);
  if (last?.at_ms === status.at_ms) return;
  const change = last && difference(last, status);
  recallReverts(last === null);
  showTraffic(status, change);
  showShards(status, change);
  if (!last || status.at_ms - lastLed?.at_ms > GAP_MS_MAX) lastLed = null;
  if (change) watchReverts((lastLed ?? last).cursor, change);
  if (status.shards.every((shard) => shard.leader !== null)) lastLed = status;
  last = status;
}

function showTrouble(status) {
  const both = (name) => [...status[name], ...(outside?.[name] ?? [])];
  // The status warns of this machine's certificate, in the sentence that /v1/machines has for all.
  const warnings = new Map(both("warnings").map((text) => [text.replace(/ on .* (?=expire)/, ""), text]));
  const isNew = ({ code }) => !status.advice.some((it) => it.code === code);
  showAdvice([...status.advice, ...(outside?.advice.filter(isNew) ?? [])], [...warnings.values()]);
  showMachines(status, outside);
}

/** A dead machine makes this slow, so the status never waits for it. */
async function lookAtMachines() {
  if (performance.now() - outsideAskedAt < MACHINES_PERIOD_MS) return;
  outsideAskedAt = performance.now();
  outside = await Promise.all([get("machines"), get("cluster")]).then(([it, { machines }]) => ({ ...it, machines }), () => null);
  gatewayUrls = outside?.gateways.map(({ url }) => url) ?? gatewayUrls;
}

const isTokenUnchecked = () => hasToken() && !isTokenAccepted;

/** Without its gateway the page knows nothing, and must not go on showing old advice. */
function showSilence(error) {
  const since = last ? ` What is shown is from ${clock(last.at_ms)}.` : "";
  if (error.code === "unavailable" && isTokenUnchecked()) {
    const findings = [{ subject: "Your token", reason: "No server has accepted it, and no shard's leader answers. It may be wrong, or all servers may be down." }];
    const remedy = "Sign in again if you may have mistyped it. Otherwise check that `tollgate up` is running on each machine.";
    return showAdvice([{ severity: "impaired", findings, remedy }], []);
  }
  if (error.code === "unavailable") {
    const findings = [{ subject: "The servers", reason: `This gateway is running, but none of them answers it.${since}` }];
    const remedy = "Check that `tollgate up` is running on each machine, and that this one can reach the others.";
    return showAdvice([{ severity: "impaired", findings, remedy }], []);
  }
  const findings = [{ subject: "This gateway", reason: `${error.code ? error.message : "It does not answer"}.${since}` }];
  const others = gatewayUrls.filter((url) => url !== location.origin);
  const example = others.length ? `, such as ${others.slice(0, 3).join(" or ")}` : "";
  const remedy = `Open the dashboard of another machine${example}. Or run \`tollgate status --cluster cluster.toml\`, which needs no gateway.`;
  showAdvice([{ severity: "impaired", findings, remedy }], []);
}

function showHeader({ id, dev, healthy, advice, shards }) {
  const replicas = shards.flatMap((shard) => shard.replicas);
  const leaderless = shards.filter((shard) => shard.leader === null).length;
  if (advice[0]?.severity === "critical") showHealth("bad", "the books may be wrong");
  else if (leaderless) showHealth("bad", `${count(leaderless, "shard")} without a leader`);
  else showHealth(...(healthy && !outside?.advice.length ? ["good", "healthy"] : ["unsure", "degraded"]));
  byId("summary").textContent = [
    `${dev ? "dev cluster" : "cluster"} ${id.slice(0, 8)}`,
    count(shards.length, "shard"),
    `${replicas.filter((replica) => replica.up).length} of ${count(replicas.length, "replica")} up`,
    `${leaderless ? "at least " : ""}${count(total(shards.map((shard) => shard.wallets)), "wallet")}`,
  ].join(" · ");
  byId("dev").hidden = !dev;
}

function showHealth(mood, text) {
  Object.assign(byId("health"), { className: `pill ${mood}`, textContent: text });
}

function showStale(mood, why) {
  document.body.classList.add("stale");
  showHealth(mood, why);
}

async function poll() {
  const status = await get("status", { signal: AbortSignal.timeout(ANSWER_MS_MAX) }).catch((error) => error);
  const failed = status instanceof Error;
  const needsToken = ["unauthenticated", "forbidden"].includes(status.code);
  clearTimeout(staleTimer);
  isTokenAccepted = !failed || (isTokenAccepted && !needsToken);
  byId("sign-in").hidden = !needsToken && !isTokenUnchecked();
  byId("sign-out").hidden = !hasToken();
  if (!failed) {
    document.body.classList.remove("stale");
    staleTimer = setTimeout(showStale, CURRENT_MS_MAX, "unsure", `no news since ${clock(status.at_ms)}`);
    lookAtMachines();
    return show(status);
  }
  if (needsToken) showAdvice([], []);
  else showSilence(status);
  const invitation = hasToken() ? `the token was refused: ${status.message}` : "sign in to see the cluster";
  showStale("bad", needsToken ? invitation : status.message);
}

async function repeat(step) {
  const report = (error) => {
    showStale("bad", "this page could not be drawn");
    reportError(error);
  };
  for (;;) await Promise.all([document.hidden || step().catch(report), sleep(PERIOD_MS)]);
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  signIn(event.target.elements.token.value);
  isTokenAccepted = false;
  event.target.reset();
};
// Only a reload clears all that the token has shown.
byId("sign-out").onclick = () => {
  signOut();
  forgetUnanswered();
  location.reload();
};
startLookup();
repeat(poll);
repeat(refreshLookup);
