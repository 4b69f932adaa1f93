// A row for each machine: its replicas, its gateway, its versions and its certificates.

import { byId, count, fill, h, table } from "./dom.js";

const DAY_MS = 86_400_000;
/** Those of d3b4137 last until the year 4096. */
const FOREVER_DAYS = 36_500;

/** `outside` is the answer to /v1/machines with the cluster file's `machines`, once it has come. */
export function showMachines(status, outside) {
  const replicas = status.shards.flatMap(({ leader, replicas }) =>
    replicas.map((replica) => ({ ...replica, leads: replica.seat === leader })));
  const byMachine = Map.groupBy(replicas, (replica) => replica.machine);
  const machines = outside?.machines ?? [...byMachine.keys()].map((name) => ({ name }));
  const rows = machines.map(({ name, host, zone }) => {
    const own = byMachine.get(name) ?? [];
    const here = (list) => list?.filter((each) => each.machine === name) ?? [];
    const [gateway] = here(outside?.gateways);
    return {
      isUp: own.every((replica) => replica.up),
      isWell: !gateway?.trouble && own.every((replica) => !replica.trouble),
      cells: [
        [h("b", name), h("span.quiet", ` ${host ?? ""}`)],
        zone ?? "–",
        serving(own),
        own.filter((replica) => replica.leads).length,
        gateway ? (gateway.trouble ? h("span.bad", "not ready") : "ready") : "–",
        versions(own, status),
        expiry(here(outside?.certificates)),
      ],
    };
  });
  const heads = ["Machine", "Zone", "Replicas serving", "Leaders", "Gateway", "Speaks", "Certificate expires"];
  fill(byId("machines"), table(heads, rows.toSorted((a, b) => a.isUp - b.isUp || a.isWell - b.isWell).map((row) => row.cells)));
  byId("version").textContent = status.active_version ? `version ${status.active_version} is active` : "";
}

function serving(replicas) {
  const well = replicas.filter((replica) => !replica.trouble).length;
  const mood = well === replicas.length ? "" : replicas.some((replica) => replica.up) ? "unsure" : "bad";
  return h(`span.${mood}`, `${well} of ${replicas.length}`, mood === "bad" && ", no answer");
}

/** Its processes differ for a while if its binary is replaced under them. */
function versions(replicas, { accepted_version }) {
  const ranges = replicas.flatMap((replica) => replica.speaks ?? []);
  const names = ranges.map(({ oldest, newest }) => (oldest === newest ? `${oldest}` : `${oldest} to ${newest}`));
  const isTooOld = ranges.some((range) => range.newest < accepted_version);
  return h(isTooOld ? "span.bad" : "span", [...new Set(names)].join(", ") || "–");
}

/** The one that expires first. */
function expiry(certificates) {
  const [first] = certificates.toSorted((a, b) => a.expires_ms - b.expires_ms);
  if (!first) return "–";
  const days = Math.floor((first.expires_ms - Date.now()) / DAY_MS);
  if (days > FOREVER_DAYS) return "never";
  const text = days < 0 ? h("span.bad", "expired") : h("span", `in ${count(days, "day")}`);
  text.title = certificates.map((each) => `${each.kind}: ${new Date(each.expires_ms).toUTCString()}`).join("\n");
  return [text, first.kind !== "machine" && h("span.quiet", ` (${first.kind})`)];
}
