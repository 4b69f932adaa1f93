// The HTTP API. The token is kept for this tab only.

const PATIENCE_MS = 15_000;

export const hasToken = () => Boolean(sessionStorage.getItem("token"));
export const signIn = (token) => sessionStorage.setItem("token", token.trim());
export const signOut = () => sessionStorage.removeItem("token");
export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** A UUIDv7, which every cluster takes as a key. */
export function newKey() {
  const time = Date.now().toString(16).padStart(12, "0");
  // Browsers have crypto.randomUUID only with HTTPS or on localhost.
  const random = (digits) => Array.from(crypto.getRandomValues(new Uint8Array(digits)), (byte) => (byte % 16).toString(16)).join("");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${random(3)}-8${random(3)}-${random(12)}`;
}

async function request(path, options) {
  const token = sessionStorage.getItem("token");
  if (/[^!-~]/.test(token ?? "")) throw refusal({ code: "unauthenticated", detail: "it has a character that no token has", effect: "none" });
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  const response = await fetch(`v1/${path}`, { headers, ...options }).catch(silence);
  if (response.ok) return response;
  throw refusal({ detail: `a proxy answered HTTP ${response.status}`, ...(await response.json().catch(() => null)) });
}

const refusal = ({ code, detail, effect }) => Object.assign(new Error(detail), { code, effect });

function silence(cause) {
  throw new Error("the gateway does not answer", { cause });
}

/** The options that give a request a time limit. */
export const patiently = () => ({ signal: AbortSignal.timeout(PATIENCE_MS) });

export const get = async (path, options) =>
  (await request(path, { ...patiently(), ...options })).json().catch(silence);

export const post = async (path, body, options) =>
  (await request(path, { method: "POST", body: JSON.stringify(body), ...options })).json().catch(silence);

/** The data of each event, until `signal` aborts. EventSource cannot send a token. */
export async function* events(query, signal) {
  const response = await request(`events?${new URLSearchParams(query)}`, { signal });
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = "";
  for (let chunk; !(chunk = await reader.read()).done; ) {
    const lines = (rest + chunk.value).split("\n");
    rest = lines.pop();
    for (const line of lines) if (line.startsWith("data: ")) yield JSON.parse(line.slice(6));
  }
}
