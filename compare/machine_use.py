"""What a Linux machine and its threads did over a stretch of time, for `machines.py`.

Times are in cores, so 0.5 is half of one core. A thread is `queued` while it waits for a core.
"""

import contextlib
import os
import re
import statistics
import time
from pathlib import Path

from harness import Result

TICK_S = 1 / os.sysconf("SC_CLK_TCK")
# The columns of /proc/stat that each state adds up.
CPU_STATES = {"user": (0, 1), "kernel": (2, 5, 6), "idle": (3, 4), "stolen": (7,)}
THREAD_STATES = ("user", "kernel", "queued")
THREADS_SHOWN = 4


def machine_counters(interface: str, folder: Path) -> dict[str, float]:
    ticks = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
    counts = {name: sum(ticks[it] for it in at) * TICK_S for name, at in CPU_STATES.items()}
    # Where the network is a tunnel, a count of TCP segments may include the tunnel's own.
    sent = Path(f"/sys/class/net/{interface}/statistics")
    counts["kpackets"] = int((sent / "tx_packets").read_text()) / 1e3
    counts["MB sent"] = int((sent / "tx_bytes").read_text()) / 1e6
    device = folder.stat().st_dev
    with contextlib.suppress(OSError):
        path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        disk = path.read_text().split()
        counts |= {"disk busy": int(disk[9]) / 1e3, "MB written": int(disk[6]) * 512 / 1e6}
    return counts


def thread_counters() -> dict[tuple[str, str], list[float]]:
    """By a thread's ID and kind, its seconds in each of the THREAD_STATES."""
    threads = {}
    for task in Path("/proc").glob("[0-9]*/task/*"):
        with contextlib.suppress(OSError):
            name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(")")
            user, kernel = (int(it) * TICK_S for it in rest.split()[11:13])
            queued = int((task / "schedstat").read_text().split()[1]) / 1e9
            threads[task.name, re.sub(r"[-/:\d]+$", "", name)] = [user, kernel, queued]
    return threads


class Meter:
    def __init__(self, interface: str, folder: Path) -> None:
        self.where, self.began = (interface, folder), time.monotonic()
        self.machine, self.threads = machine_counters(*self.where), thread_counters()

    def read(self) -> Result:
        """The rates since it was made. They leave out the threads that have ended."""
        seconds, machine = time.monotonic() - self.began, machine_counters(*self.where)
        kinds: dict[str, dict[str, float]] = {}
        for (thread, kind), times in thread_counters().items():
            sums = kinds.setdefault(kind, dict.fromkeys(THREAD_STATES, 0.0))
            before = self.threads.get((thread, kind), [0.0] * len(times))
            for state, now, then in zip(THREAD_STATES, times, before, strict=True):
                sums[state] += (now - then) / seconds
        return {
            "seconds": seconds,
            "machine": {key: (it - self.machine[key]) / seconds for key, it in machine.items()},
            "threads": {kind: it for kind, it in kinds.items() if sum(it.values()) > 0.002},
        }


def spread(by_host: dict[str, float]) -> str:
    """The median, the 90th percentile, and the greatest with its host."""
    hosts = sorted(by_host, key=by_host.__getitem__)
    values = (by_host[hosts[(len(hosts) * share - 1) // 100]] for share in (50, 90, 100))
    return "/".join(f"{it:.2f}" for it in values) + f" ({hosts[-1]})"


def describe_phase(uses: dict[str, Result]) -> str:
    """When these machines finished, what they did, and the means of their busiest threads."""
    lines = [f"done after {spread({host: it['seconds'] for host, it in uses.items()})} s"]
    keys = dict.fromkeys(key for it in uses.values() for key in it["machine"])
    columns = {key: {host: it["machine"].get(key, 0) for host, it in uses.items()} for key in keys}
    lines.append(", ".join(f"{key} {spread(column)}" for key, column in columns.items()))
    means = {
        kind: [
            statistics.fmean(it["threads"].get(kind, {}).get(state, 0) for it in uses.values())
            for state in THREAD_STATES
        ]
        for kind in {kind for it in uses.values() for kind in it["threads"]}
    }
    busiest = sorted(means, key=lambda kind: -sum(means[kind]))[:THREADS_SHOWN]
    cells = (f"{kind} " + "/".join(f"{it:.2f}" for it in means[kind]) for kind in busiest)
    lines.append(f"threads, {'/'.join(THREAD_STATES)}: {', '.join(cells)}")
    return "\n    ".join(lines)
