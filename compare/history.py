#!/usr/bin/env python3
"""Times what grows with a cluster's history, once for each of --events.

That is a whole backup, one that adds five seconds of load to it, the restore of one machine, and
the return of a machine with an empty folder. Only the history is made under load.
"""

import json
import shutil
import time

from harness import Result, Table, arguments, run
from size import Cluster

# A transfer across shards is three events.
EVENTS_PER_TRANSFER = 2.8


def measure(cluster: Cluster) -> Result:
    result: Result = {}
    whole, added, restored = (cluster.dir / name for name in ("whole", "added", "restored"))

    def timed(name: str, *command: object) -> str:
        began, printed = time.monotonic(), run(cluster.binary, *command)
        result[name] = time.monotonic() - began
        return printed

    taken = timed("backup_s", "backup", whole, "--json", *cluster.file)
    cluster.offer(5)
    timed("increment_s", "backup", added, "--base", whole, *cluster.file)
    timed("restore_s", "restore", added, "--dev", "--replicas=1", "--machines=1", "--dir", restored)
    cluster.kill(0)
    shutil.rmtree(cluster.data / "server/m0")
    began = time.monotonic()
    cluster.start(0)
    cluster.until("the empty machine", lambda: cluster.serves("m0"))
    result["replace_s"] = time.monotonic() - began
    for folder in (whole, added, restored):
        result[f"{folder.name}_mib"] = sum(it.stat().st_size for it in folder.rglob("*")) >> 20
        shutil.rmtree(folder)
    return {"events": json.loads(taken)["events"]} | result


def main() -> None:
    parser = arguments(__doc__, seconds=0)
    parser.set_defaults(shards=8, replicas=3, cores=4, memory="4GiB", keep=None, populate=None)
    parser.add_argument("--rate", type=int, default=30_000, help="of the national mix")
    parser.add_argument("--events", type=int, nargs="+", default=[10**6, 10**7], help="about")
    args, table, made = parser.parse_args(), Table(), 0
    with Cluster(args) as cluster:
        cluster.found()
        for events in args.events:
            cluster.offer(round((events - made) / EVENTS_PER_TRANSFER / args.rate))
            made = events
            for _ in range(args.runs):
                table.add(f"{events:,} events", measure(cluster))


if __name__ == "__main__":
    main()
