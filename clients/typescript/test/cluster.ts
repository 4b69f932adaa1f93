// Clusters of real processes, and servers that stand in for a proxy.

import assert from "node:assert/strict";
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { Client, type ClientOptions, newKey } from "../src/index.js";

export const PACKAGE = resolve(import.meta.dirname, "../..");
const BINARY =
  process.env.TOLLGATE_BINARY ??
  resolve(PACKAGE, "../..", process.env.CARGO_TARGET_DIR ?? "target", "debug/tollgate");
/** How long anything may take. Only a failing test waits this long. */
export const PATIENCE_MS = 90_000;
/** Under these, a machine that is merely busy causes no election, downgrade or timeout. */
const SHAPE = [
  "--shards=2",
  "--replicas=3",
  "--set=heartbeat_ms=100",
  "--set=election_timeout_ms=1500",
  "--set=pending_timeout_ms=60000",
  "--set=caps.age_ms=60000",
];

export const run = promisify(execFile);
const cleanups: (() => unknown)[] = [];
after(async () => {
  for (const cleanup of cleanups.reverse()) await cleanup();
});

export function folder(): string {
  const dir = mkdtempSync(join(tmpdir(), "tollgate-"));
  cleanups.push(() => {
    rmSync(dir, { recursive: true });
  });
  return dir;
}

export function connect(options: ClientOptions): Client {
  const client = new Client({ deadlineMs: PATIENCE_MS, ...options });
  cleanups.push(() => client.close());
  return client;
}

function start(cwd: string, ...flags: string[]): ChildProcess {
  const child = spawn(BINARY, flags, { cwd, stdio: ["ignore", "pipe", "ignore"] });
  const ended = once(child, "exit");
  cleanups.push(() => child.kill() && ended);
  child.stdout.resume();
  return child;
}

let rows = 100_000n;
/** Opens a wallet on a shard. */
export async function wallet(ledger: Client, shard: 0 | 1, amount = 0): Promise<bigint> {
  const to = rows++ * 2n + BigInt(shard);
  await ledger.openWallets([to]);
  if (amount) assert.equal((await ledger.issue({ key: newKey(), to, amount })).status, "completed");
  return to;
}

export async function untilHealthy(ledger: Client): Promise<void> {
  const signal = AbortSignal.timeout(PATIENCE_MS);
  while (!(await ledger.status()).healthy) await sleep(200, undefined, { signal });
}

export class Dev {
  readonly ledger: Client;

  private constructor(readonly url: string) {
    this.ledger = connect({ url });
  }

  static async start(): Promise<Dev> {
    const { stdout } = start(folder(), "dev", "--port=0", ...SHAPE);
    assert(stdout);
    for await (const line of createInterface(stdout)) {
      if (line.startsWith("Ready at ")) return new Dev(line.slice("Ready at ".length));
    }
    throw new Error("the cluster did not start");
  }

  async fault(action: string, shard: number, hold_ms?: number): Promise<void> {
    const body = JSON.stringify({ action, shard, hold_ms });
    const response = await fetch(`${this.url}/v1/faults`, { method: "POST", body });
    assert(response.ok, await response.text());
    if (action === "heal") await untilHealthy(this.ledger);
  }

  /** A proxy before the gateway. `meddle` gives the body to answer with, or null to hang up. */
  proxy(meddle: (answer: string, request: string) => string | null): Promise<string> {
    return serve(async (request, response) => {
      const body = await text(request);
      const url = this.url + String(request.url);
      const upstream = await fetch(url, { method: String(request.method), ...(body && { body }) });
      const answer = meddle(await upstream.text(), body);
      const headers = { "content-type": upstream.headers.get("content-type") ?? "" };
      if (answer === null) response.destroy();
      else response.writeHead(upstream.status, headers).end(answer);
    });
  }
}

/** Three machines with TLS and tokens, each at its own loopback address. */
export async function machines(): Promise<{
  options: { url: string[]; token: string; ca: string };
  processes: ChildProcess[];
  newToken: (scope: string) => Promise<string>;
}> {
  const cwd = folder();
  const network = `127.${randomInt(1, 255)}.${randomInt(255)}`;
  const hosts = [1, 2, 3].map((host) => `${network}.${host}`);
  const addresses = hosts.map((host) => `${host}:15400`);
  await run(BINARY, ["init", ...addresses, "--base-port=15401", ...SHAPE], { cwd });
  const processes = hosts.map((it) =>
    start(cwd, "up", `--machine=${it}`, `--dir=${it}`, "--found"),
  );
  const token = readFileSync(join(cwd, "secrets/root.token"), "utf8");
  const options = {
    url: addresses.map((it) => `https://${it}`),
    token,
    ca: join(cwd, "secrets/ca.pem"),
  };
  await untilHealthy(connect(options));
  const env = { TOLLGATE_CLUSTER: "cluster.toml", TOLLGATE_CA: options.ca, TOLLGATE_TOKEN: token };
  const newToken = async (scope: string): Promise<string> =>
    (await run(BINARY, ["token", "create", newKey(), `--scopes=${scope}`], { cwd, env })).stdout;
  return { options, processes, newToken };
}

/** Starts an HTTP server, and gives its URL. */
export async function serve(
  handle: (request: IncomingMessage, response: ServerResponse) => unknown,
): Promise<string> {
  const server = createServer((request, response) => void handle(request, response));
  await once(server.listen(0, "127.0.0.1"), "listening");
  cleanups.push(() => {
    server.close().closeAllConnections();
  });
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** The URL of a port on which nothing listens any more. */
export async function deadUrl(): Promise<string> {
  const server = createServer();
  await once(server.listen(0, "127.0.0.9"), "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return `http://127.0.0.9:${port}`;
}

/** The first `count` items, or all if there are fewer. */
export async function take<T>(items: AsyncIterable<T>, count = Infinity): Promise<T[]> {
  const taken: T[] = [];
  for await (const item of items) if (taken.push(item) === count) break;
  return taken;
}
