// The payments from this browser that may have been made. Their keys are kept, so that paying again cannot pay twice.
//
// Each is stored twice. The tab's own copy is safe from other tabs, and the shared one outlives the tab.

const PREFIX = "unanswered ";
const stores = [sessionStorage, localStorage];
const nameOf = (cluster, key) => `${PREFIX}${cluster} ${key}`;
const names = (store, prefix) => Object.keys(store).filter((name) => name.startsWith(prefix));

/** Calls `send`, and keeps the payment's fields for as long as its outcome is unknown. */
export async function whileUnanswered(cluster, fields, send) {
  const name = nameOf(cluster, fields.key);
  const keep = (text) => stores.forEach((store) => (text ? store.setItem(name, text) : store.removeItem(name)));
  const earlier = sessionStorage.getItem(name) ?? localStorage.getItem(name);
  keep(JSON.stringify(fields));
  try {
    const answer = await send();
    keep(null);
    return answer;
  } catch (error) {
    // Only a conflict tells what has become of an earlier sending.
    if (error.code === "conflict") keep(null);
    else if (error.effect === "none") keep(earlier);
    throw error;
  }
}

/** The fields of one such payment to this cluster, and of this tab's own if it has one. */
export function findUnanswered(cluster) {
  const [text] = stores.flatMap((store) => names(store, nameOf(cluster, "")).map((name) => store.getItem(name)));
  return text && JSON.parse(text);
}

export const forgetUnanswered = () => stores.forEach((store) => names(store, PREFIX).forEach((name) => store.removeItem(name)));
