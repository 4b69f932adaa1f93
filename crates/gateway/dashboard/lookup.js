// A wallet, a transfer or a reference, named in the address after "#", and kept fresh.

import { get } from "./api.js";
import { byId, clock, fill, h, link, pill, table, total, whole, words } from "./dom.js";

const HISTORY_SHOWN = 8;
const PAGE_EVENTS = 1000;
/** How much further each click on "Search further back" looks. */
const SEARCH_GROWTH = 10;
/** What has ended is read less often. It can still be refunded. */
const SETTLED_PERIOD_MS = 5000;
/** A search can read a whole history, so it rests for this many times as long as it took. */
const SEARCH_REST = 20;
const SLOW_MS = 2000;

/** Tickets of the payments sent from this page, without which a lost one is only "not found". */
export const tickets = new Map();
let settled = null;
/** How many pages of each wallet's history are searched for a transfer's steps. */
let pagesSearched = 1;
const noteSettled = (name, forMs = SETTLED_PERIOD_MS) => (settled = { name, until: performance.now() + forMs });
/** Readings are numbered, so that a slow one does not replace a later one. */
let [readings, drawn] = [0, 0];

/** Decoded as a query is, since decodeURIComponent throws on a stray "%". */
const wanted = () => new URLSearchParams(`name=${location.hash.slice(1).replace(/[&+]/g, encodeURIComponent)}`).get("name");

export function startLookup() {
  const input = byId("lookup").elements.name;
  byId("lookup").onsubmit = (event) => {
    event.preventDefault();
    // A reference may end in a space, which an address keeps only if it is escaped.
    const name = /^\d+ +\S/.test(input.value.trim()) ? input.value.trimStart() : input.value.trim();
    location.hash = name.replace(/[%\s]/g, encodeURIComponent);
    startAfresh();
  };
  const startAfresh = () => {
    [input.value, settled, pagesSearched] = [wanted(), null, 1];
    fill(byId("found"));
    refreshLookup();
  };
  byId("found").onclick = ({ target }) => {
    if (!target.matches("button")) return;
    [settled, pagesSearched] = [null, pagesSearched * SEARCH_GROWTH];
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
  const [, owner, text] = name.match(/^(\d+) (.+)/s) ?? [];
  const view = text ? search(name, owner, text) : name.includes(":") ? transfer(name) : wallet(name);
  const content = await view.catch((error) => h("p.bad", error.message));
  clearTimeout(slow);
  draw(content);
}

const history = (id, query) => get(`wallets/${encodeURIComponent(id)}/history?${new URLSearchParams(query)}`);

const dependencies = (ids) => ids.length > 0 && [
  h("h3", "Depends on"), ids.slice(0, 20).map((id) => h("div", link(id))),
  ids.length > 20 && h("p.quiet", `and ${ids.length - 20} more`),
];

/** Its own element keeps a reference's direction of writing from reaching the text around it. */
const reference = (transfer) => transfer.reference && h("bdi.reference", transfer.reference);

async function wallet(id) {
  if (!/^\d+$/.test(id)) throw new Error(`“${id}” is not a wallet (7), a transfer (7:order-17) or a reference (7 INV-9).`);
  const [found, { events }] = await Promise.all([get(`wallets/${encodeURIComponent(id)}`), history(id, { limit: HISTORY_SHOWN })]);
  const listed = found.held && await get(`wallets/${encodeURIComponent(id)}/holds?limit=${HISTORY_SHOWN}`).catch((error) => ({ error }));
  return [
    h("h3", `Wallet ${found.id} `, found.closed && pill("closed"), found.frozen && pill("frozen")),
    table(null, [
      found.asset && ["Asset", found.asset],
      ["Final", h("b", whole(found.final))],
      found.min && ["Floor", whole(found.min)],
      (found.max ?? null) !== null && ["Ceiling", whole(found.max)],
      ["Held", whole(found.held)],
      ["Reserved", whole(found.reserved)],
      ["Pending", h(found.pending ? "b.pending" : "span", whole(found.pending))],
    ].filter(Boolean)),
    dependencies(found.depends_on),
    listed?.error && h("p.unsure", "Its holds cannot be listed: ", listed.error.message),
    listed?.holds?.length > 0 && [
      h("h3", "Active holds ", listed.next && h("span.quiet", `the first ${HISTORY_SHOWN} to expire`)),
      h("div.referenced", table(null, listed.holds.map((each) => [link(each.id), h("span.quiet", `until ${new Date(each.expires_at_ms).toLocaleString()}`), whole(each.remaining), reference(each)]))),
    ],
    events.length > 0 && [h("h3", "Latest events"), listOfEvents(found.id, events)],
  ];
}

function listOfEvents(id, events) {
  const change = ({ debit, credit, amount }) =>
    debit === id ? `−${whole(amount)}` : credit === id ? `+${whole(amount)}` : "";
  return h("div.referenced", table(null, events.map((each) => [clock(each.at_ms), link(each.id), pill(each.type), change(each), h("span.quiet", `= ${whole(each.balance_after)}`), reference(each)])));
}

/** A wallet's events with this reference. */
async function search(name, id, text) {
  const [began, at_ms] = [performance.now(), Date.now()];
  noteSettled(name, Infinity);
  const read = Promise.all([get(`wallets/${id}`), pagesOf(id, { reference: text }, () => false)]);
  const [found, { events, next, error }] = await read.finally(() => noteSettled(name));
  if (error) throw error;
  const restMs = Math.max(SETTLED_PERIOD_MS, SEARCH_REST * (performance.now() - began));
  noteSettled(name, restMs);
  return [
    h("h3", "Events of wallet ", link(found.id), " with the reference ", reference({ reference: text })),
    events.length > 0 ? listOfEvents(found.id, events) : !next && h("p.quiet", "Its history has none."),
    next && h("p.unsure", "There may be older ones. ", furtherBack()),
    restMs > SETTLED_PERIOD_MS && h("p.unsure", `This is from ${clock(at_ms)}. Press Show to search again.`),
  ];
}

function group(found) {
  return found.group && ["Group", h("span", link(found.group), `, member ${found.member + 1} of ${found.member_count}`)];
}

async function transfer(id) {
  const ticket = tickets.has(id) ? `?ticket=${tickets.get(id)}` : "";
  const found = await get(`transfers/${encodeURIComponent(id)}${ticket}`);
  if (found.kind === "hold") return hold(id);
  // A payee has an event, and can refund, only once it has been paid. An issue belongs to its payee.
  const walletsOf = ({ status, to }) => (status === "tentative" ? [] : [found.from ?? found.to, status === "completed" && to]);
  const { events, gap } = await eventsSince(partsOf(found).flatMap(walletsOf), (wallet, seen) =>
    partsOf(found).every((part) => !walletsOf(part).includes(wallet) || seen.some((each) => begins(each, part, wallet))));
  const steps = timeline(found, events);
  const isRefund = (each) => each.refund_of === (found.part_of ?? found.id) && (!found.part_of || (each.leg ?? 0) === found.leg);
  // A refund that has come back is counted twice.
  const counts = new Map(events.filter((each) => each.type === "counted" && isRefund(each)).map((each) => [each.id, each]));
  const refunds = [...counts.values()].sort(byTime);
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
      found.up_to && ["Up to", whole(found.requested)],
      found.force && ["Forced", "past the payer's floor and freeze"],
      found.hold && ["Captures", link(found.hold)],
      found.refund_of && ["Refunds", link(found.leg === undefined ? found.refund_of : `${found.refund_of}~${found.leg}`)],
      found.part_of && ["Part of", link(found.part_of)],
      group(found),
      found.reason && ["Reason", words(found.reason)],
      found.caused_by && ["Caused by", link(found.caused_by)],
    ].filter(Boolean)),
    found.legs && [
      h("h3", "Legs"),
      table(null, found.legs.map((leg) => [link(leg.id), link(leg.to), whole(leg.amount), pill(leg.status), words(leg.reason ?? "")])),
    ],
    latest("refunds", refunds, (each) => [clock(each.at_ms, 3), link(each.id), whole(each.amount), cameBack(each, events) ? "came back" : `${whole(each.refundable)} left`]),
    dependencies(found.depends_on),
    h("h3", "Timeline"),
    gap && h("p.unsure", "Steps and refunds may be missing: ", gap),
    steps.length > 0
      ? table(null, steps.map((step) => [clock(step.at_ms, 3), pill(step.type), `shard ${step.shard}`, found.legs && `leg ${step.leg}`]))
      : !gap && h("p.quiet", found.status === "tentative" ? "Acknowledged, and not committed yet." : "Its wallets' histories have none of its steps."),
  ];
}

async function hold(id) {
  const found = await get(`holds/${encodeURIComponent(id)}`);
  const isCapture = (each) => each.hold === found.id && each.debit;
  const hasAll = (_, seen) => total(seen.filter(isCapture).map((each) => each.amount)) >= BigInt(found.captured);
  const { events, gap } = await eventsSince([found.from], hasAll);
  const captures = events.filter(isCapture).sort(byTime);
  const missing = gap ?? (!hasAll(found.from, events) && "they are older than the retention.");
  if (found.status !== "active") noteSettled(id);
  return [
    h("h3", `Hold ${found.id} `, pill(found.status)),
    table(null, [
      ["In", link(found.from)],
      ["Amount", h("b", whole(found.amount))],
      found.asset && ["Asset", found.asset],
      found.reference && ["Reference", reference(found)],
      found.replaces && ["Replaces", link(found.replaces)],
      group(found),
      found.reason && ["Reason", words(found.reason)],
      found.caused_by && ["Caused by", link(found.caused_by)],
      ["Remaining", whole(found.remaining)],
      ["Captured", whole(found.captured)],
      ["Released", whole(found.released)],
      found.status === "active" && ["Expires", new Date(found.expires_at_ms).toLocaleString()],
    ].filter(Boolean)),
    missing && h("p.unsure", "Captures may be missing: ", missing),
    latest("captures", captures, (each) => [clock(each.at_ms, 3), link(each.id), link(each.to), whole(each.amount), cameBack(each, events) && "came back"]),
  ];
}

/** The last few of `events`, which are oldest first, and how many there are. */
const latest = (what, events, cells) => events.length > 0 && [
  h("h3", `Latest ${what} `, events.length > HISTORY_SHOWN && h("span.quiet", `${HISTORY_SHOWN} of ${whole(events.length)}`)),
  table(null, events.slice(-HISTORY_SHOWN).map(cells)),
];

const byTime = (a, b) => a.at_ms - b.at_ms || a.number - b.number;

/** Whether an event is the first that a part of a transfer has in this wallet's history. */
const begins = ({ id, type, debit, credit }, part, wallet) =>
  id === part.id && type !== "refunded" && ([debit, credit].includes(wallet) || ["rejected", "reverted"].includes(type));

const cameBack = ({ id }, events) => events.some((each) => each.type === "refunded" && each.id === id);

/** What events are about: each leg of a payment that has legs, or else the transfer itself. */
const partsOf = (transfer) => transfer.legs ?? [transfer];

const furtherBack = () => h("button.link", "Search further back");

/** The first pages of a history. There is a `next` if more remain and these are not enough. */
async function pagesOf(wallet, query, isEnough) {
  const events = [];
  for (let pages = 0; pages < pagesSearched; pages++) {
    const page = await history(wallet, query).catch((error) => ({ error }));
    if (page.error) return { events, error: page.error };
    events.push(...page.events);
    if (page.next === null || isEnough(events)) return { events };
    query.cursor = page.next;
  }
  return { events, next: query.cursor };
}

/** These wallets' events, each once, back to where `isEnough`. `gap` says why some may be missing. */
async function eventsSince(wallets, isEnough) {
  const goBack = async (wallet) => {
    const { events, next, error } = await pagesOf(wallet, { limit: PAGE_EVENTS }, (seen) => isEnough(wallet, seen));
    const gap = `only the last ${whole(events.length)} events of wallet ${wallet} were searched. `;
    return { events, gap: error?.message ?? (next && [gap, furtherBack()]) };
  };
  const found = await Promise.all([...new Set(wallets)].filter(Boolean).map(goBack));
  const byNumber = new Map(found.reverse().flatMap(({ events }) => events).map((each) => [`${each.shard}.${each.number}`, each]));
  return { events: [...byNumber.values()], gap: found.find(({ gap }) => gap)?.gap };
}

/** A transfer's committed steps, leg by leg, in the order of cause, which two shards' clocks may not show. */
function timeline(transfer, events) {
  const steps = events.filter((each) => each.status && [each.id, each.part_of].includes(transfer.id));
  const rank = ({ type }) => ({ debited: 0, credited: 1 })[type] ?? 2;
  return steps.sort((a, b) => (a.leg ?? 0) - (b.leg ?? 0) || rank(a) - rank(b));
}
