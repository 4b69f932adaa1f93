// Rates and latencies, from the difference between two statuses, and the cluster-wide figures.

import { bar, byId, clock, count, fill, h, spark, total, whole } from "./dom.js";

const TIERS = ["Instant", "Fast", "Safe"];
const SAMPLES_MAX = 60;
/** Percentiles are taken over this many samples, so that a trickle of transfers still shows. */
const SAMPLES_FOR_LATENCY = 10;

const samples = [];
const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);
const areLed = (shards) => shards.every((shard) => shard.leader !== null);

/** What each shard did between two statuses. A replica that restarted or was away counts nothing. */
export function difference(before, now) {
  const seconds = (now.at_ms - before.at_ms) / 1000;
  const shards = now.shards.map(({ shard, replicas }) => {
    const grown = (read) => sum(replicas.map(({ seat, activity }) => {
      const earlier = before.shards[shard]?.replicas[seat];
      if (!activity || !earlier?.up) return 0;
      return Math.max(0, read(activity) - (earlier.activity ? read(earlier.activity) : 0));
    }));
    const buckets = [...now.latency_bounds_us, Infinity];
    const latency = TIERS.map((_, tier) => buckets.map((_, at) => grown((a) => a.latency[tier][at])));
    return {
      latency,
      rate: sum(latency.flat()) / seconds,
      downgraded: grown((a) => a.downgraded) / seconds,
      undone: grown((a) => a.reverted_roots + a.reverted_dependents + a.lots_withdrawn),
    };
  });
  return { seconds, shards };
}

export function showTraffic(status, change) {
  if (change) samples.push(change);
  if (samples.length > SAMPLES_MAX) samples.shift();
  fill(byId("tiers"), TIERS.map((name, tier) => tierCard(name, tier, status.latency_bounds_us)));
  fill(byId("exposure"), exposure(status, change));
  fill(byId("escrow"), escrow(status.shards));
  fill(byId("checkpoint"), checkpoint(status));
}

function tierCard(name, tier, bounds_us) {
  const histograms = (sample) => sample.shards.map((shard) => shard.latency[tier]);
  const rates = samples.map((sample) => sum(histograms(sample).flat()) / sample.seconds);
  const recent = samples.slice(-SAMPLES_FOR_LATENCY).flatMap(histograms);
  const buckets = [...bounds_us, Infinity].map((_, at) => sum(recent.map((each) => each[at])));
  const [p50, p99] = [0.5, 0.99].map((share) => percentile(buckets, bounds_us, share));
  return h("article.card",
    h("h2", name, h("span.legend", "at the leader")),
    h("div.big", whole(Math.round(rates.at(-1) ?? 0)), h("small", " /s")),
    h("p.quiet", sum(buckets) ? `p50 ${p50} · p99 ${p99}` : "no recent transfers"),
    spark(rates, SAMPLES_MAX));
}

/** A histogram knows only which bucket a percentile is in, so this gives that bucket's bound. */
function percentile(buckets, bounds_us, share) {
  let left = share * sum(buckets);
  const at = buckets.findIndex((inBucket) => (left -= inBucket) <= 0);
  return at < bounds_us.length ? `≤ ${bounds_us[at] / 1000} ms` : `> ${bounds_us.at(-1) / 1000} ms`;
}

/** A sum that only leaders know. A shard without one reports 0, which is not what it has. */
function leadersSum(shards, name) {
  const sum = total(shards.map((shard) => shard[name]));
  if (areLed(shards)) return whole(sum);
  return sum > 0 ? `≥ ${whole(sum)}` : "unknown";
}

/** A card of such sums. */
function leadersCard(shards, name, noun, details) {
  const leaderless = shards.filter((shard) => shard.leader === null).length;
  const number = count(total(shards.map((shard) => shard[`${name}_count`])), noun);
  return [
    h("div.big", leadersSum(shards, name), !leaderless && h("small", ` in ${number}`)),
    leaderless > 0 && h("p.unsure", `not known for ${count(leaderless, "shard")} without a leader`),
    details,
  ];
}

function exposure({ shards, caps }, change) {
  const fullest = Math.max(...shards.map((shard) => Number(shard.exposure)));
  const downgraded = Math.round(sum(change?.shards.map((shard) => shard.downgraded) ?? []));
  return leadersCard(shards, "exposure", "transfer", [
    areLed(shards) && [h("p.quiet", `fullest: ${whole(fullest)} of ${whole(caps.total)}`), bar(fullest, caps.total)],
    h(downgraded ? "p.quiet.unsure" : "p.quiet", `${whole(downgraded)} downgraded /s`),
  ]);
}

function escrow(shards) {
  const age_ms = Math.max(...shards.map((shard) => shard.escrow_age_ms));
  return leadersCard(shards, "escrow", "receipt", [
    (age_ms > 0 || areLed(shards)) && h(age_ms > 10_000 ? "p.quiet.bad" : "p.quiet", `oldest: ${areLed(shards) ? "" : "≥ "}${whole(age_ms)} ms`),
    h("p.quiet", `pending value: ${leadersSum(shards, "pending")}`),
  ]);
}

function checkpoint({ checkpoint: last, shards }) {
  const isLed = areLed(shards);
  if (!last && !isLed) return h("p.quiet", "It cannot be read while a shard has no leader.");
  if (!last) return h("p.quiet", "None yet. They are cut periodically, and by every audit.");
  const term = (name, amount) => h("div.term", h("span.quiet", name), h("span", whole(amount)));
  const sign = (sums) => (BigInt(sums.final) + BigInt(sums.escrow) === BigInt(sums.issued) ? "=" : "≠");
  return [
    term("final", last.final),
    term("+ escrow", last.escrow),
    term(`${sign(last)} issued`, last.issued),
    backing(last),
    Object.entries(last.assets).map(([asset, sums]) =>
      h("p.quiet", `${asset}: ${whole(sums.final)} + ${whole(sums.escrow)} ${sign(sums)} ${whole(sums.issued)}`)),
    h("p.quiet",
      last.balanced ? (isLed ? h("b.good", "balanced") : h("b.unsure", "balanced before a leader was lost")) : h("b.bad", "NOT BALANCED"),
      ` · #${last.number} · ${clock(last.at_ms)}`),
  ];
}

function backing(last) {
  if (last.backing === null) return h("p.quiet", "pending value unknown: a leader has changed since");
  const figures = `pending ${whole(last.pending)} · backing ${whole(last.backing)}`;
  if (!last.unbacked) return h("p.quiet", figures);
  return h("p.quiet", `${figures} · `, h("b.bad", `unbacked ${whole(last.unbacked)}`));
}
