// The latest reverts, and new ones as they happen, each under the transfer that caused it.
//
// Following every shard's feed all day would tax a busy cluster. So the page watches the counters
// in the status, and reads the stream, from a cursor just before, only while they are moving.

import { events, get } from "./api.js";
import { byId, clock, count, fill, h, link, total, whole, words } from "./dom.js";

const LINGER_MS = 4000;
const RETRY_MS = 5000;
const KEPT_MAX = 50_000;
const SHOWN_MAX = 60;

/** By ID, in the order in which the page heard of them. */
const reverts = new Map();
let reading = null;
let drawing = false;
/** When to ask for the earlier ones, unless they are all known or on their way. */
let recallAt = 0;

/** Fetches the reverts from before the page was in view, and tries again if some cannot be read. */
export async function recallReverts(isAfterGap) {
  if (!isAfterGap && performance.now() < recallAt) return;
  recallAt = Infinity;
  const found = await get("reverts").catch((error) => ({ events: [], error }));
  found.events.toReversed().forEach(keep);
  const why = found.error?.message ?? (found.unreachable.length > 0 && `${count(found.unreachable.length, "shard")} cannot be read`);
  if (why) recallAt = performance.now() + RETRY_MS;
  byId("cascade-note").textContent =
    why ? `Earlier ones may be missing: ${why}.` : found.truncated ? "Earlier ones may be missing. A stream of events from the start has all that are kept." : "";
  if (!why) draw();
}

/** Call with a cursor from before `change`. */
export function watchReverts(cursor, change) {
  if (!change.shards.some((shard) => shard.undone)) return;
  reading ??= read(cursor);
  reading.extend();
}

function read(cursor) {
  const abort = new AbortController();
  let timer;
  const extend = () => {
    clearTimeout(timer);
    timer = setTimeout(() => abort.abort(), LINGER_MS);
  };
  const follow = async () => {
    for await (const event of events({ cursor, types: "reverted" }, abort.signal)) {
      if (event.type !== "reverted") continue;
      keep(event);
      extend();
    }
  };
  follow().catch(() => abort.signal.aborted || recallReverts(true)).finally(() => (reading = null));
  return { extend };
}

function keep(event) {
  // Each leg has an event, and they are shown as the one payment that a cause names.
  const id = event.part_of ?? event.id;
  const legs = { ...reverts.get(id)?.legs, [event.id]: event.amount };
  reverts.set(id, { ...event, id, legs, amount: total(Object.values(legs)) });
  if (reverts.size > KEPT_MAX) reverts.delete(reverts.keys().next().value);
  if (!drawing) setTimeout(draw, 200);
  drawing = true;
}

function draw() {
  drawing = false;
  const all = [...reverts.values()].sort((a, b) => a.at_ms - b.at_ms);
  if (all.length === 0) return fill(byId("cascade"), h("p.quiet", "No running replica has seen one."));
  const byCause = Map.groupBy(all, ({ caused_by }) => (reverts.has(caused_by) ? caused_by : null));
  let room = SHOWN_MAX;
  const tree = (list) => list && h("ul", list.map((each) => room-- > 0 && h("li", line(each), tree(byCause.get(each.id)))));
  // The newest come first, and within a minute those that took others with them.
  const minute = ({ at_ms }) => Math.floor((all.at(-1).at_ms - at_ms) / 60_000);
  const roots = byCause.get(null)?.toReversed().sort((a, b) => minute(a) - minute(b) || byCause.has(b.id) - byCause.has(a.id));
  fill(byId("cascade"),
    tree(roots),
    all.length > SHOWN_MAX && h("p.quiet", `and ${whole(all.length - SHOWN_MAX)} more`));

  const dependents = all.filter((each) => each.caused_by).length;
  const shards = new Set(all.map((each) => each.shard)).size;
  const values = [...Map.groupBy(all, ({ asset }) => asset ?? "")].map(([asset, list]) =>
    `${whole(total(list.map((each) => each.amount)))} ${asset}`.trim());
  byId("cascade-summary").textContent =
    `${whole(all.length - dependents)} lost with a leader · ${whole(dependents)} in cascade · ` +
    `${count(shards, "shard")} · value ${values.join(" and ")}`;
}

function line({ id, amount, asset, shard, reason, at_ms }) {
  const why = h("span.pill.reverted", words(reason));
  return [link(id), " ", why, h("span.quiet", ` ${whole(amount)}${asset ? ` ${asset}` : ""} · shard ${shard} · ${clock(at_ms)}`)];
}
