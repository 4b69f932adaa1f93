#!/usr/bin/env python3
"""Founds a cluster of very many shards with `tollgate up`, on five machines that share a few cores.

It prints how long it took until every shard had a leader with all its links,
and how many leaders were elected beyond one for each shard. The timers are the defaults.
"""

import json
import os
import subprocess
import time

from growth import MACHINES, spec
from harness import Result, Stage, Table, arguments, credentials, run, words

POLL_S = 2


def start(stage: Stage, binary: object, cores: str, shards: int, patience_s: int) -> Result:
    shape = ["--shards", shards, "--base-port", 17401, *map(spec, MACHINES[:5])]
    run(binary, "init", *shape, cwd=stage.dir)
    env = credentials(stage.dir / "secrets") | {"TOLLGATE_CLUSTER": str(stage.dir / "cluster.toml")}
    began = time.monotonic()
    for name in MACHINES[:5]:
        stage.spawn(
            "taskset", "-c", cores, binary, "up", "--machine", name, "--dir", name, "--found"
        )

    def is_whole() -> bool:
        command = words([binary, "status", "--json", "--no-gateways"])
        said = subprocess.run(command, capture_output=True, env=env).stdout or "{}"
        status = json.loads(said)
        return bool(status.get("healthy")) and not any(it["links_down"] for it in status["shards"])

    while not (is_ready := is_whole()) and time.monotonic() < began + patience_s:
        time.sleep(POLL_S)
    logs = "".join(it.read_text() for it in stage.dir.glob("*/logs/server.log"))
    elections = logs.count(" leading ") - shards
    return {"ready": is_ready, "seconds": time.monotonic() - began, "more_leaders": elections}


def main() -> None:
    parser = arguments(__doc__, seconds=120)
    parser.add_argument("--shards", type=int, default=256, help="of five replicas")
    parser.add_argument("--cores", type=int, default=2, help="for all the machines")
    args, table = parser.parse_args(), Table()
    cores = ",".join(words(sorted(os.sched_getaffinity(0))[: args.cores]))
    for _ in range(args.runs):
        with Stage(args.dir) as stage:
            table.add(
                "start", start(stage, args.tollgate.resolve(), cores, args.shards, args.seconds)
            )


if __name__ == "__main__":
    main()
