#!/usr/bin/env python3
"""Remedies for packet loss on thin streams, side by side. Needs root, iproute2 and nftables.

Five machines and a client are network namespaces on a bridge of their own. Each drops a share of
the packets that reach it. An old kernel is imitated by a filter that refuses new socket options.
"""

import ctypes
import json
import os
import platform
import struct
import time
from pathlib import Path

from harness import REPLICAS, Stage, Table, arguments, credentials, driver, run, succeeds

CLIENT = REPLICAS
TIERS = ("instant", "fast", "safe")

# Whether the kernel is old, and what is added to each route.
REMEDIES = {"plain": (True, ""), "tuned": (False, ""), "route": (True, "rto_min 5ms quickack 1")}


def be_old_kernel():
    """From now on this process and its children get ENOPROTOOPT for TCP's options from 44 up."""
    load, if_equal, if_at_least, give = 0x20, 0x15, 0x35, 0x06
    setsockopt = {"x86_64": 54, "aarch64": 208}[platform.machine()]
    steps = [
        *[(load, 0, 0, 0), (if_equal, 0, 5, setsockopt)],  # the call
        *[(load, 0, 0, 24), (if_equal, 0, 3, 6)],  # its level
        *[(load, 0, 0, 32), (if_at_least, 0, 1, 44)],  # its option
        *[(give, 0, 0, 0x0005_0000 | 92), (give, 0, 0, 0x7FFF_0000)],  # refuse, or allow
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    set_seccomp, filter_mode = 22, ctypes.c_ulong(2)
    if ctypes.CDLL(None).prctl(set_seccomp, filter_mode, program) != 0:
        raise OSError("this kernel has no seccomp")


def address(host):
    return f"198.18.0.{host + 1}"


class Network(Stage):
    """The hosts, and how to run something on one."""

    def wire(self, is_old, route):
        self.hosts = range(CLIENT + 1)
        self.options = {"preexec_fn": be_old_kernel if is_old else None}
        switch = self.on("switch")
        for host in ["switch", *self.hosts]:
            run("ip", "netns", "add", self.name(host))
            self.callback(run, "ip", "netns", "delete", self.name(host))
        run(*switch, "ip", "link", "add", "lan", "up", "type", "bridge")
        for host in self.hosts:
            peer = ["peer", "eth0", "netns", self.name(host)]
            port = [f"port{host}", "up", "master", "lan"]
            run(*switch, "ip", "link", "add", *port, "type", "veth", *peer)
            setup = f"""link set lo up
                link set eth0 up
                address add {address(host)}/32 dev eth0
                route add 198.18.0.0/24 dev eth0 congctl cubic {route}"""
            run(*self.on(host), "ip", "-batch", "-", input=setup)

    def name(self, host):
        return f"tollgate-{os.getpid()}-{host}"

    def on(self, host):
        return ["ip", "netns", "exec", self.name(host)]

    def lose(self, percent):
        """Packets are dropped on arrival, since a sender's kernel would know of its own drops."""
        rules = f"""flush ruleset
            table ip loss {{
                chain arrival {{
                    type filter hook input priority 0
                    iifname eth0 numgen random mod 10000 < {round(percent * 100)} drop
                }}
            }}"""
        for host in self.hosts:
            run(*self.on(host), "nft", "-f", "-", input=rules)

    def spent(self):
        """The packets that the hosts have sent, and the CPU seconds of all but the client's."""
        packets = cpu_ns = 0
        for host in self.hosts:
            packets += int(run(*self.on(host), "cat", "/sys/class/net/eth0/statistics/tx_packets"))
            pids = run("ip", "netns", "pids", self.name(host)) if host != CLIENT else ""
            for pid in pids.split():
                threads = Path(f"/proc/{pid}/task").glob("*/schedstat")
                cpu_ns += sum(int(thread.read_text().split()[0]) for thread in threads)
        return packets, cpu_ns / 1e9

    def measure(self, *command):
        """Runs the client. Gives its report, and the packets and CPU seconds spent meanwhile."""
        before = self.spent()
        report = json.loads(run(*self.on(CLIENT), *command, **self.options))
        return report, *(now - then for now, then in zip(self.spent(), before, strict=True))


def cluster(network, args):
    """Starts a real cluster, and gives a function that measures it once."""
    binary, file = args.tollgate.resolve(), ["--cluster", network.dir / "cluster.toml"]
    machines = [address(host) for host in range(REPLICAS)]
    run(binary, "init", *machines, "--shards", args.shards, "--out", network.dir)
    for host, machine in enumerate(machines):
        up = ["up", *file, "--machine", machine, "--dir", f"host{host}", "--found"]
        network.spawn(*network.on(host), binary, *up, **network.options)
    network.options["env"] = credentials(network.dir / "secrets")
    status = [*network.on(CLIENT), binary, "status", "--check", *file]
    network.until("the cluster", lambda: succeeds(*status, **network.options))
    bench = [binary, "bench", *file, "--mix=brief", "--json", "--quiet", "--wallets", args.accounts]
    network.measure(*bench, "--setup-only")
    time.sleep(2)

    def measure():
        load = ["--rate", args.rate, "--threads", 8, "--warmup", 1, "--duration", args.seconds]
        report, packets, cpu_s = network.measure(*bench, "--skip-setup", *load)
        sent = report["offered"] + report["warmup_excluded"]
        tails = {f"{t}_{p}": report["tiers"][t][f"{p}_ms"] for t in TIERS for p in ("p99", "p999")}
        return tails | {"packets": packets / sent, "cpu_us": cpu_s * 1e6 / sent}

    return measure


def echo(network, args, protocol):
    """Starts an echo server, and gives a function that measures it once."""
    program, where = driver("echo"), [protocol, f"{address(0)}:7400", network.dir / "echo.der"]
    network.spawn(*network.on(0), program, *where, **network.options)
    network.until("the echo server", where[-1].exists)

    def measure():
        report, packets, cpu_s = network.measure(program, *where, "--ping", args.seconds)
        sent = report.pop("count")
        return report | {"packets": packets / sent, "cpu_us": cpu_s * 1e6 / sent}

    return measure


def main():
    parser = arguments(__doc__, seconds=10)
    parser.set_defaults(accounts=10_000)
    parser.add_argument("--shards", type=int, default=8, help="of five replicas")
    parser.add_argument("--rate", type=int, default=6_250, help="transfers a second")
    parser.add_argument("--loss", type=float, nargs="+", default=[0, 1], help="percentages")
    parser.add_argument("--only", nargs="+", choices=[*REMEDIES, "quic"], help="these remedies")
    parser.add_argument("--echo", action="store_true", help="bare round trips, QUIC's as well")
    args, table = parser.parse_args(), Table()
    remedies = REMEDIES | {"quic": REMEDIES["plain"]} if args.echo else REMEDIES
    for _ in range(args.runs):
        for name in args.only or remedies:
            with Network(args.dir) as network:
                network.wire(*remedies[name])
                protocol = "quic" if name == "quic" else "tcp"
                measure = echo(network, args, protocol) if args.echo else cluster(network, args)
                for percent in args.loss:
                    network.lose(percent)
                    table.add(f"{name}, {percent:g}% lost", result := measure())
                network.lose(0)
    table.summarize(*result)
    print("Times are in ms. Packets, and the servers' CPU, are for one transfer or round trip.")


if __name__ == "__main__":
    main()
