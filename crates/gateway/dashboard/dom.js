// Building the page. Text only ever goes in as text, so nothing that a client named can run.

export const byId = (id) => document.getElementById(id);

/** An element. `name` is a tag and its classes, as in "p.quiet". */
export function h(name, ...children) {
  const [tag, ...classes] = name.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes.filter(Boolean));
  element.append(...present(children));
  return element;
}

/** Replaces an element's content, unless it is the same: that would lose a selection or a click. */
export function fill(element, ...children) {
  const fresh = h("div", ...children);
  if (fresh.innerHTML !== element.innerHTML) element.replaceChildren(...fresh.childNodes);
}

const present = (children) => children.flat(Infinity).filter((child) => child || child === 0);

/** Money is a BigInt here, since the API gives large amounts as strings. */
export const whole = (number) => BigInt(number).toLocaleString("en");
export const total = (numbers) => numbers.reduce((sum, number) => sum + BigInt(number), 0n);
export const count = (number, noun) => `${whole(number)} ${noun}${Number(number) === 1 ? "" : "s"}`;
export const pill = (word) => h(`span.pill.${word}`, word);
export const words = (name) => name.replaceAll("_", " ");

/** A time, with its date unless that is today. */
export function clock(at_ms, fractionalSecondDigits) {
  const [at, digits] = [new Date(at_ms), "2-digit"];
  const isToday = at.toDateString() === new Date().toDateString();
  const day = isToday ? {} : { year: "numeric", month: "short", day: "numeric" };
  return at.toLocaleString("en-GB", { ...day, hour: digits, minute: digits, second: digits, fractionalSecondDigits });
}

/** A link that looks up a wallet or a transfer. */
export function link(name) {
  const text = String(name);
  const short = text.length > 26 ? `${text.slice(0, 12)}…${text.slice(-8)}` : text;
  return Object.assign(h("a", short), { href: `#${text}`, title: text });
}

export function table(heads, rows) {
  const head = heads && h("tr", heads.map((text) => h("th", text)));
  return h("table", head, rows.map((cells) => h("tr", cells.map((cell) => h("td", cell)))));
}

/** How much of `cap` is used. Any use at all shows. */
export function bar(used, cap) {
  const part = h("span");
  const percent = Math.min(100, Math.max(2, (100 * Number(used)) / Number(cap)));
  part.style.width = Number(used) > 0 ? `${percent}%` : "0";
  return h("span.bar", part);
}

/** A line through `values`, the last of `width` at the right edge. */
export function spark(values, width) {
  const make = (tag, attributes) => {
    const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
    for (const pair of Object.entries(attributes)) element.setAttribute(...pair);
    return element;
  };
  const [top, left] = [Math.max(1, ...values), width - values.length + 1];
  const points = values.map((value, at) => `${left + at},${19 - (18 * value) / top}`).join(" ");
  const svg = make("svg", { class: "spark", viewBox: `0 0 ${width} 20`, preserveAspectRatio: "none" });
  svg.append(make("polyline", { points }));
  return svg;
}
