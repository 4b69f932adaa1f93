#!/usr/bin/env python3
"""Makes one server of a fresh cluster fail under load, and prints what its clients felt.

  kill, pause   SIGKILL or SIGSTOP. To its peers a paused server is as silent as one without power.
  slow-disk     Each sync of that server takes longer.
  starve        The server is stopped and continued, and runs for half of the time.
  cascade       `tollgate drill cascade`: 3,000 debits and 24,000 dependents are reverted.
  none          No fault, for comparison.
  start         No load. The time until a new cluster of --start-shards is ready.

A shard's stall is its longest time without a committed answer while a transfer waited. The "other"
shards are those that the server did not lead, and their shares on time are of the whole run.
A late second is one in which under 99% of all transfers were on time.
"""

import argparse
import json
import os
import signal
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from harness import WARMUP_S, Result, Stage, Table, Tollgate, arguments, run

SCENES = ("none", "kill", "pause", "slow-disk", "starve", "cascade", "start")
# Shard 0 has the merchant, so this one's machine is an ordinary one.
VICTIM = 2
FAULT_AFTER_S = 2
STARVED_SLICE_S = 0.01


class Scene:
    """One run of the load, with a fault in it."""

    def __init__(self, tollgate: Tollgate) -> None:
        self.tollgate, self.args = tollgate, tollgate.args
        self.before = self.status()
        self.machine = leaders(self.before)[VICTIM]
        self.led = [n for n, it in enumerate(leaders(self.before)) if it == self.machine]

    def status(self) -> Result:
        return dict(json.loads(self.command("status", "--json")))

    def command(self, *words: object) -> str:
        return run(self.tollgate.binary, *words, env=self.tollgate.env)

    def server(self) -> int:
        """The process ID of the machine's server."""
        tasks = Path(f"/proc/{self.tollgate.dev.pid}/task").glob("*/children")
        children = [child for task in tasks for child in task.read_text().split()]
        wanted = f"server\0--machine\0{self.machine}\0"
        return next(int(it) for it in children if wanted in Path(f"/proc/{it}/cmdline").read_text())

    def offer(self, start_at: int) -> Result:
        times = ["--start-at", start_at, "--warmup", WARMUP_S, "--duration", self.args.seconds]
        apart = ["--apart", ",".join(map(str, self.led))]
        return self.tollgate.bench("--skip-setup", "--rate", self.args.rate, *times, *apart)

    def play(self, fault: str) -> Result:
        start_at = int(time.time()) + 2
        with ThreadPoolExecutor() as pool:
            load = pool.submit(self.offer, start_at)
            time.sleep(start_at + WARMUP_S + FAULT_AFTER_S - time.time())
            self.strike(fault, load)
        return self.describe(load.result())

    def strike(self, fault: str, load: Future[Result]) -> None:
        """Keeps the fault up until the load has ended."""
        server = self.server()
        if fault == "kill":
            self.command("fault", "kill-leader", "--shard", VICTIM)
        elif fault == "pause":
            self.command("fault", "pause-leader", "--shard", VICTIM)
        elif fault == "slow-disk":
            seat = self.before["shards"][VICTIM]["leader"]
            self.command("fault", fault, "--shard", VICTIM, "--seat", seat, "--delay", "50ms")
        while fault == "starve" and not load.done():
            for sign in (signal.SIGSTOP, signal.SIGCONT):
                os.kill(server, sign)
                time.sleep(STARVED_SLICE_S)

    def describe(self, report: Result) -> Result:
        stalls = {it["shard"]: it["longest_stall_ms"] for it in report["shards"]}
        others = [shard for shard in stalls if shard not in self.led]
        before, after = self.before["shards"], self.status()["shards"]
        tiers = report["unaffected"]
        return {
            "stall_ms": max(stalls[shard] for shard in self.led),
            "others_stall_ms": max(stalls[shard] for shard in others),
            "others_elections": sum(after[it]["term"] != before[it]["term"] for it in others),
            **{tier: 100 * tiers[tier]["on_time"] for tier in ("instant", "fast", "safe")},
            "late_seconds": sum(it["on_time"] < 0.99 for it in report["timeline"] if it["count"]),
        }


def leaders(status: Result) -> list[str]:
    """The machine that leads each shard."""
    return [shard["replicas"][shard["leader"]]["machine"] for shard in status["shards"]]


def cascade(args: argparse.Namespace, shape: list[object]) -> Result:
    with Stage(args.dir) as stage:
        flags = ["--json", "-q", "--no-kill", "--rate", args.rate, "--dir", stage.dir / "data"]
        figures = json.loads(run(args.tollgate, "drill", "cascade", *shape, *flags))
    return {key: value for key, value in figures.items() if "unwind" in key or "usual" in key}


def measure(args: argparse.Namespace, scene: str) -> Result:
    began, shards = time.monotonic(), args.start_shards if scene == "start" else args.shards
    shape: list[object] = ["--shards", shards, "--machines", args.machines]
    shape += [f"--set={it}" for it in (f"simulated_rtt_us={1000 * args.rtt_ms}", *args.set)]
    if scene == "cascade":
        return cascade(args, shape)
    with Tollgate(args, shape, is_funded=scene != "start") as tollgate:
        if scene == "start":
            return {"seconds": time.monotonic() - began}
        return Scene(tollgate).play(scene)


def main() -> None:
    parser = arguments(__doc__, seconds=10)
    parser.add_argument("--scenes", nargs="+", choices=SCENES, default=SCENES, help="to run")
    parser.add_argument("--rate", type=int, default=50_000, help="of the wallet mix")
    parser.add_argument("--shards", type=int, default=64, help="of five replicas")
    parser.add_argument("--start-shards", type=int, default=256, help="for the scene start")
    parser.add_argument("--machines", type=int, default=5, help="shared servers")
    parser.add_argument("--rtt-ms", type=int, default=2, help="imitated between replicas")
    parser.add_argument("--set", action="append", default=[], help="a setting, as NAME=VALUE")
    args, table = parser.parse_args(), Table()
    for _ in range(args.runs):
        for scene in args.scenes:
            table.add(scene, measure(args, scene))


if __name__ == "__main__":
    main()
