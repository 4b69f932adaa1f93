// The HTTP API. The token is kept for this tab only.

export const signIn = (token) => sessionStorage.setItem("token", token.trim());
export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** A UUIDv7, which every cluster takes as a key. */
export function newKey() {
  const time = Date.now().toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${crypto.randomUUID().slice(15)}`;
}

async function request(path, options) {
  const token = sessionStorage.getItem("token");
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  const response = await fetch(`v1/${path}`, { headers, ...options });
  if (response.ok) return response;
  const problem = await response.json();
  throw Object.assign(new Error(problem.detail), { code: problem.code });
}

export const get = async (path, options) => (await request(path, options)).json();

export const post = async (path, body) =>
  (await request(path, { method: "POST", body: JSON.stringify(body) })).json();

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
