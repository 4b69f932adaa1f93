"""What a load costs: the CPU time of processes, and the TCP packets of this machine. Linux only."""

import contextlib
import os
import time
from pathlib import Path

from machine_use import machine_counters, thread_counters

# Kinds of thread that take less of a core than this are not shown.
CORES_SHOWN_MIN = 0.2


class Usage:
    """Counts from its creation. A process counts under its name, with all that it has started."""

    def __init__(self, **processes: list[int]) -> None:
        self.processes, self.began = processes, time.monotonic()
        self.before = self.totals()

    def totals(self) -> dict[str, float]:
        times = {f"{name}_us": sum(map(cpu_us, pids)) for name, pids in self.processes.items()}
        return times | {"packets": packets()}

    def for_each_transfer(self, rate: int) -> dict[str, float]:
        offered = rate * (time.monotonic() - self.began)
        return {name: (now - self.before[name]) / offered for name, now in self.totals().items()}


class TimeSpent:
    """Where the time of this machine, and of some processes' threads, goes from its creation."""

    def __init__(self, folder: Path, **processes: list[int]) -> None:
        self.folder, self.processes, self.began = folder, processes, time.monotonic()
        self.machine, self.threads = machine_counters("lo", folder), thread_counters()

    def describe(self) -> str:
        """In cores: each kind of thread in user/kernel/queued, and the busiest of that kind."""
        seconds, machine = time.monotonic() - self.began, machine_counters("lo", self.folder)
        kinds: dict[str, list[list[float]]] = {}
        threads = thread_counters()
        for name, roots in self.processes.items():
            pids = {pid for root in roots for pid in family_ticks(root)}
            ids = {task.name for pid in pids for task in Path(f"/proc/{pid}/task").glob("*")}
            for key in threads.keys() & self.threads.keys():
                if key[0] in ids:
                    times = zip(threads[key], self.threads[key], strict=True)
                    cores = [(now - then) / seconds for now, then in times]
                    kinds.setdefault(f"{name}.{key[1]}", []).append(cores)
        cells = [
            f"{key} {(machine[key] - self.machine[key]) / seconds:.1f}"
            for key in ("idle", "stolen", "disk busy")
            if key in machine
        ]
        for kind, all_cores in sorted(kinds.items()):
            sums = [sum(column) for column in zip(*all_cores, strict=True)]
            if sum(sums) >= CORES_SHOWN_MIN:
                busiest = max(user + kernel for user, kernel, _ in all_cores)
                cells.append(f"{kind} {'/'.join(f'{it:.1f}' for it in sums)} ({busiest:.2f})")
        return ", ".join(cells)


def cpu_us(root: int) -> float:
    return sum(family_ticks(root).values()) * 1e6 / os.sysconf("SC_CLK_TCK")


def family_ticks(root: int) -> dict[int, int]:
    """The CPU time of a process, and of each that it has started."""
    children: dict[int, list[int]] = {}
    ticks: dict[int, int] = {}
    for pid in (int(name) for name in os.listdir("/proc") if name.isdigit()):
        with contextlib.suppress(OSError):
            # The fields of proc(5) that follow the name: the parent, then user and system time.
            fields = Path(f"/proc/{pid}/stat").read_bytes().rsplit(b")", 1)[1].split()
            children.setdefault(int(fields[1]), []).append(pid)
            ticks[pid] = int(fields[11]) + int(fields[12])
    family = [root]
    for pid in family:
        family.extend(children.get(pid, []))
    return {pid: ticks.get(pid, 0) for pid in family}


def stolen_s() -> float:
    """For how long a virtual machine's host has kept this process's cores from it."""
    cores = {f"cpu{it}" for it in os.sched_getaffinity(0)}
    rows = (it.split() for it in Path("/proc/stat").read_text().splitlines())
    return sum(int(it[8]) for it in rows if it[0] in cores) / os.sysconf("SC_CLK_TCK")


def packets() -> int:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    tcp = dict(zip(*(line.split() for line in lines if line.startswith("Tcp:")), strict=True))
    return int(tcp["OutSegs"])
