// Every shard at a glance, and one of them in detail.

import { bar, byId, count, fill, h, table, whole } from "./dom.js";

/** How long a shard stays marked after it has undone something. */
const MARK_MS = 6000;

const undoneAt = new Map();
let selected = 0;
let redraw = () => {};

export function showShards(status, change) {
  change?.shards.forEach(({ undone }, shard) => undone && undoneAt.set(shard, status.at_ms));
  redraw = () => {
    for (const shard of status.shards) drawTile(shard, status, change?.shards[shard.shard].rate ?? 0);
    fill(byId("shard"), detail(status.shards[selected], status.shards[selected].caps ?? status.caps));
  };
  redraw();
}

function tileOf(number) {
  const existing = byId("shards").children[number];
  if (existing) return existing;
  const tile = byId("shards").appendChild(h("button.tile"));
  tile.onclick = () => {
    selected = byId("fault").elements.shard.value = number;
    redraw();
  };
  return tile;
}

const state = (replica) => (replica.diverged ? "diverged" : replica.role ?? "down");

function drawTile(shard, { at_ms, caps }, rate) {
  const tile = tileOf(shard.shard);
  const trouble = shard.leader === null ? "no leader" : shard.halted.length > 0 && "halted";
  tile.ariaPressed = shard.shard === selected;
  tile.title = `Shard ${shard.shard}: ${shard.replicas.map(state).join(", ")}`;
  tile.classList.toggle("leaderless", Boolean(trouble));
  tile.classList.toggle("reverting", at_ms - undoneAt.get(shard.shard) < MARK_MS);
  fill(tile,
    h("span.row", h("b", shard.shard), h("span", shard.replicas.map((each) => h(`i.seat.${state(each)}`)))),
    trouble ? h("span.bad", trouble) : h("span.quiet", `${whole(Math.round(rate))} /s`, shard.away && h("span.warning", " away")),
    bar(shard.exposure, (shard.caps ?? caps).total));
}

function detail(shard, caps) {
  const replicas = shard.replicas.map((replica) => [
    `${shard.shard}.${replica.seat}`,
    replica.machine,
    h(replica.up && !replica.diverged ? "span" : "span.bad", state(replica)),
    replica.lag ?? "–",
  ]);
  const peers = (list) => (list.length ? h("span.bad", list.length > 6 ? list.length : list.join(", ")) : "none");
  const figures = [
    ...(shard.home ? [["Home", shard.away ? h("span.warning", `${shard.home}, but led elsewhere`) : shard.home]] : []),
    ["Exposure", `${whole(shard.exposure)} of ${whole(caps.total)}, ${whole(shard.held)} held`],
    ["Incoming", `${whole(shard.incoming)} of ${whole(caps.incoming)}`],
    ["Pending", whole(shard.pending)],
    ["Escrow", `${whole(shard.escrow)} in ${count(shard.escrow_count, "receipt")}`],
    ["Links down", peers(shard.links_down)],
    ["Links relayed", peers(shard.links_relayed)],
    ["Channels halted", peers(shard.halted)],
  ];
  return [
    h("h3", `Shard ${shard.shard} `, shard.leader !== null && h("span.quiet", `term ${shard.term} · ${count(shard.wallets, "wallet")}`)),
    table(["Replica", "Machine", "Role", "Entries behind"], replicas),
    shard.leader === null ? h("p.bad", "It has no leader. What touches it waits or is refused.") : table(null, figures),
    h("div.reasons", [...Map.groupBy(shard.replicas, ({ trouble }) => trouble?.reason)].map(([reason, troubled]) =>
      reason && h("p", h("b", `${troubled.map(({ seat }) => `${shard.shard}.${seat}`).join(", ")}: `), reason))),
  ];
}
