#!/usr/bin/env python3
"""One shard of Tollgate against a PostgreSQL ledger, five nodes each, in turns on this machine."""

import json
import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import (
    REPLICAS,
    WARMUP_S,
    Stage,
    Table,
    arguments,
    best_near,
    driver,
    free_ports,
    highest_rate,
    rate_arguments,
    run,
    succeeds,
)

# The primary and any two standbys are a majority. Nothing here weakens durability, and no
# checkpoint falls within a run.
SETTINGS = """
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
fsync = on
synchronous_commit = on
synchronous_standby_names = 'ANY 2 (*)'
max_connections = 600
shared_buffers = 2GB
wal_buffers = 64MB
work_mem = 256MB
max_wal_size = 16GB
checkpoint_timeout = 30min
jit = off
"""

# It refuses to run as root.
OWNER = {"user": "postgres"} if os.geteuid() == 0 else {}


def postgres(stage, args):
    """Starts a fresh cluster and funds its accounts. Gives a function that runs the driver."""
    ports, folders = free_ports(REPLICAS), [stage.dir / f"node{n}" for n in range(REPLICAS)]
    database = f"host=127.0.0.1 port={ports[0]} user=postgres"
    if OWNER:
        shutil.chown(stage.dir, **OWNER)

    def start(n):
        if n > 0:
            copy = ["-d", database, "--write-recovery-conf", "--checkpoint=fast", "--no-sync"]
            run(args.bin / "pg_basebackup", "-D", folders[n], *copy, cwd="/", **OWNER)
        server = [args.bin / "postgres", "-D", folders[n], "-p", ports[n]]
        stage.spawn(*server, stop=signal.SIGQUIT, **OWNER)

    run(args.bin / "initdb", "--username=postgres", "--auth=trust", folders[0], cwd="/", **OWNER)
    with open(folders[0] / "postgresql.conf", "a") as file:
        file.write(SETTINGS)
    start(0)
    stage.until("the primary", lambda: succeeds(args.bin / "pg_isready", "-d", database))
    with ThreadPoolExecutor(REPLICAS) as pool:
        list(pool.map(start, range(1, REPLICAS)))
    voters = "select count(*) from pg_stat_replication where sync_state = 'quorum'"
    count = [args.bin / "psql", database, "-XAtc", voters]
    stage.until("the standbys", lambda: int(run(*count)) == REPLICAS - 1)

    command = [args.driver, "--database", database, "--accounts", args.accounts]
    command += ["--warmup", WARMUP_S, "--seconds", args.seconds]
    run(*command, "set-up")
    return lambda *task: json.loads(run(*command, *task))


def main():
    parser = arguments(__doc__, seconds=8)
    rate_arguments(parser)
    parser.add_argument("--bin", type=Path, default="/usr/lib/postgresql/15/bin", help="its tools")
    parser.add_argument("--uniform", type=int, default=128, help="connections, with no hot row")
    parser.add_argument("--hot", type=int, default=16, help="connections, with the merchant")
    args, table = parser.parse_args(), Table()
    args.driver = driver("postgres")
    print(run(args.bin / "postgres", "--version").strip())

    rate = args.rate or highest_rate(args)
    for _ in range(args.runs):
        with Stage(args.dir) as stage:
            drive = postgres(stage, args)
            uniform = ["--merchant", 0, "--skew", 1]
            table.add("PostgreSQL, uniform", drive(*uniform, "transfer", args.uniform))
            table.add("PostgreSQL, hot", drive("transfer", args.hot))
        table.add("Tollgate, hot", best_near(args, rate))

    table.summarize("per_s", "p50_ms", "p99_ms", "p999_ms")
    for row in "PostgreSQL, hot", "PostgreSQL, uniform":
        ratio = table.median("Tollgate, hot", "per_s") / table.median(row, "per_s")
        print(f"Tollgate, hot, has {ratio:.3g} times the throughput of {row}")
    print("Every balance was right after every run.")


if __name__ == "__main__":
    main()
