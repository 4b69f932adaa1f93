// What is wrong and what to do. The gateway writes these words, for `tollgate status` too.

import { byId, fill, h, whole } from "./dom.js";

const FINDINGS_SHOWN = 3;

/** The codes of the advice whose findings are all shown. */
const unfolded = new Set();

export function showAdvice(advice, warnings) {
  const unfold = (code) => {
    unfolded.add(code);
    showAdvice(advice, warnings);
  };
  byId("trouble").hidden = advice.length + warnings.length === 0;
  fill(byId("advice"), advice.map(item), warnings.map((text) => row("warning", h("p", prose(text)))));
  byId("advice").onclick = ({ target }) => target.matches("button") && unfold(target.value);
}

function item({ severity, code, findings, remedy }) {
  const shown = unfolded.has(code) ? findings : findings.slice(0, FINDINGS_SHOWN);
  const more = findings.length - shown.length;
  return row(severity,
    h("div",
      shown.map(({ subject, reason }) => h("p.finding", h("b", `${subject}: `), prose(reason))),
      more > 0 && Object.assign(h("button.link", `and ${whole(more)} more`), { value: code })),
    h("p.remedy", prose(remedy)));
}

const row = (severity, ...content) => h("article", h("div", h(`span.pill.${severity}`, severity)), content);

/** A command stands between backticks, or indented on a line of its own. */
const prose = (text) =>
  text.replace(/\n +(.*)/g, "\n`$1`").split("`").map((part, at) => (at % 2 ? h("code", part) : part));
