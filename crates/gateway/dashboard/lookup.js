// A wallet or a transfer, named in the address after "#", and kept fresh.

import { get } from "./api.js";
import { byId, clock, fill, h, link, pill, table, whole, words } from "./dom.js";

const HISTORY_SHOWN = 8;
/** How far back in each wallet's history a transfer's steps are looked for. */
const HISTORY_SEARCHED = 1000;
/** What has ended is read less often. It can still be refunded. */
const SETTLED_PERIOD_MS = 5000;
const SLOW_MS = 2000;

/** Tickets of the payments sent from this page, without which a lost one is only "not found". */
export const tickets = new Map();
let settled = null;
const noteSettled = (name) => (settled = { name, until: performance.now() + SETTLED_PERIOD_MS });
/** Readings are numbered, so that a slow one does not replace a later one. */
let [readings, drawn] = [0, 0];

/** Decoded as a query is, since decodeURIComponent throws on a stray "%". */
const wanted = () => new URLSearchParams(`name=${location.hash.slice(1).replace(/[&+]/g, encodeURIComponent)}`).get("name");

export function startLookup() {
  const input = byId("lookup").elements.name;
  byId("lookup").onsubmit = (event) => {
    event.preventDefault();
    location.hash = input.value.trim();
    startAfresh();
  };
  const startAfresh = () => {
    [input.value, settled] = [wanted(), null];
    fill(byId("found"));
    refreshLookup();
  };
  window.onhashchange = startAfresh;
  input.value = wanted();
}

export async function refreshLookup() {
  const name = wanted();
  if (!name) return fill(byId("found"));
  if (name === settled?.name && performance.now() < settled.until) return;
  const reading = ++readings;
  const draw = (content) => {
    if (name !== wanted() || reading < drawn) return;
    drawn = reading;
    fill(byId("found"), content);
  };
  const slow = setTimeout(draw, SLOW_MS, h("p.unsure", "Waiting for the answer."));
  const view = name.includes(":") ? transfer(name) : wallet(name);
  const content = await view.catch((error) => h("p.bad", error.message));
  clearTimeout(slow);
  draw(content);
}

const history = async (id, limit) =>
  (await get(`wallets/${encodeURIComponent(id)}/history?limit=${limit}`)).events;

const dependencies = (ids) => ids.length > 0 && [
  h("h3", "Depends on"), ids.slice(0, 20).map((id) => h("div", link(id))),
  ids.length > 20 && h("p.quiet", `and ${ids.length - 20} more`),
];

/** Its own element keeps a reference's direction of writing from reaching the text around it. */
const reference = (transfer) => transfer.reference && h("bdi.reference", transfer.reference);

async function wallet(id) {
  const [found, events] = await Promise.all([get(`wallets/${encodeURIComponent(id)}`), history(id, HISTORY_SHOWN)]);
  const change = ({ debit, credit, amount }) =>
    debit === found.id ? `−${whole(amount)}` : credit === found.id ? `+${whole(amount)}` : "";
  return [
    h("h3", `Wallet ${found.id} `, found.closed && pill("closed"), found.frozen && pill("frozen")),
    table(null, [
      found.asset && ["Asset", found.asset],
      ["Final", h("b", whole(found.final))],
      ["Held", whole(found.held)],
      ["Reserved", whole(found.reserved)],
      ["Pending", h(found.pending ? "b.pending" : "span", whole(found.pending))],
    ].filter(Boolean)),
    dependencies(found.depends_on),
    events.length > 0 && [
      h("h3", "Latest events"),
      table(null, events.map((each) => [clock(each.at_ms).slice(0, 8), link(each.id), pill(each.type), change(each), h("span.quiet", `= ${whole(each.balance_after)}`), reference(each)])),
    ],
  ];
}

async function transfer(id) {
  const ticket = tickets.has(id) ? `?ticket=${tickets.get(id)}` : "";
  const found = await get(`transfers/${encodeURIComponent(id)}${ticket}`);
  if (found.kind === "hold") return hold(id);
  const { events, failure } = await recentEvents([found.from, ...partsOf(found).map((part) => part.to)]);
  const steps = timeline(found, events);
  const isRefund = (each) => each.refund_of === (found.part_of ?? found.id) && (!found.part_of || (each.leg ?? 0) === found.leg);
  // A refund that has come back is counted twice.
  const counts = new Map(events.filter((each) => each.type === "counted" && isRefund(each)).map((each) => [each.id, each]));
  const refunds = [...counts.values()].slice(0, HISTORY_SHOWN).reverse();
  // A safe transfer is answered a moment before its last step is committed.
  const lastStep = (part) => steps.findLast((step) => step.id === part.id)?.type ?? part.status;
  const hasEnded = partsOf(found).every((part) => lastStep(part) === part.status);
  if (hasEnded && !["tentative", "debited"].includes(found.status)) noteSettled(id);
  return [
    h("h3", `${found.id} `, pill(found.status)),
    table(null, [
      found.from && ["From", link(found.from)],
      found.to && ["To", link(found.to)],
      [`Amount (${found.kind})`, h("b", whole(found.amount))],
      found.asset && ["Asset", found.asset],
      found.reference && ["Reference", reference(found)],
      found.hold && ["Captures", link(found.hold)],
      found.refund_of && ["Refunds", link(found.leg === undefined ? found.refund_of : `${found.refund_of}~${found.leg}`)],
      found.part_of && ["Part of", link(found.part_of)],
      found.reason && ["Reason", words(found.reason)],
      found.caused_by && ["Caused by", link(found.caused_by)],
    ].filter(Boolean)),
    found.legs && [
      h("h3", "Legs"),
      table(null, found.legs.map((leg) => [link(leg.id), link(leg.to), whole(leg.amount), pill(leg.status), words(leg.reason ?? "")])),
    ],
    refunds.length > 0 && [
      h("h3", "Latest refunds"),
      table(null, refunds.map((each) => [clock(each.at_ms), link(each.id), whole(each.amount), cameBack(each, events) ? "came back" : `${whole(each.refundable)} left`])),
    ],
    dependencies(found.depends_on),
    h("h3", "Timeline"),
    failure && h("p.unsure", `Steps and refunds may be missing: ${failure.message}`),
    steps.length > 0
      ? table(null, steps.map((step) => [clock(step.at_ms), pill(step.type), `shard ${step.shard}`, found.legs && `leg ${step.leg}`]))
      : !failure && h("p.quiet", found.status === "tentative"
        ? "Acknowledged, and not committed yet."
        : `Its steps are not among its wallets' last ${whole(HISTORY_SEARCHED)} events.`),
  ];
}

async function hold(id) {
  const found = await get(`holds/${encodeURIComponent(id)}`);
  const { events, failure } = await recentEvents([found.from]);
  const captures = events.filter((each) => each.hold === found.id && each.debit).reverse();
  if (found.status !== "active") noteSettled(id);
  return [
    h("h3", `Hold ${found.id} `, pill(found.status)),
    table(null, [
      ["In", link(found.from)],
      ["Amount", h("b", whole(found.amount))],
      found.asset && ["Asset", found.asset],
      found.reference && ["Reference", reference(found)],
      found.reason && ["Reason", words(found.reason)],
      ["Remaining", whole(found.remaining)],
      ["Captured", whole(found.captured)],
      ["Released", whole(found.released)],
      found.status === "active" && ["Expires", new Date(found.expires_at_ms).toLocaleString()],
    ].filter(Boolean)),
    failure && h("p.unsure", `Captures may be missing: ${failure.message}`),
    captures.length > 0 && [
      h("h3", "Latest captures"),
      table(null, captures.slice(-HISTORY_SHOWN).map((each) => [clock(each.at_ms), link(each.id), link(each.to), whole(each.amount), cameBack(each, events) && "came back"])),
    ],
  ];
}

const cameBack = ({ id }, events) => events.some((each) => each.type === "refunded" && each.id === id);

/** What events are about: each leg of a payment that has legs, or else the transfer itself. */
const partsOf = (transfer) => transfer.legs ?? [transfer];

/** The latest events of these wallets, each once, and why some could not be read. */
async function recentEvents(wallets) {
  const pages = await Promise.allSettled([...new Set(wallets)].filter(Boolean).map((each) => history(each, HISTORY_SEARCHED)));
  const byNumber = new Map(pages.reverse().flatMap((page) => page.value ?? []).map((each) => [`${each.shard}.${each.number}`, each]));
  return { events: [...byNumber.values()], failure: pages.find((page) => page.reason)?.reason };
}

/** A transfer's committed steps, in the order of cause, which two shards' clocks may not show. */
function timeline(transfer, events) {
  const steps = events.filter((each) => each.status && [each.id, each.part_of].includes(transfer.id));
  const rank = ({ type }) => ({ debited: 0, credited: 1 })[type] ?? 2;
  return steps.sort((a, b) => rank(a) - rank(b));
}
