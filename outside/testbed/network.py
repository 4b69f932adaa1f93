"""Cuts between single processes, inside a network namespace of our own.

Each process runs under its own group ID. That marks the connections that it opens, so a packet can
be dropped by who sent it and who it is for, without the processes knowing.
"""

import os
import subprocess
import sys

INSIDE = "TOLLGATE_OUTSIDE_NAMESPACE"
PROBE = """table inet probe { chain out { type filter hook output priority 0; meta skgid 1 ct mark set 1; }; }"""


def enter_namespace():
    """Runs this command again in a fresh namespace. Returns whether we are in one."""
    if os.environ.get(INSIDE) == os.readlink("/proc/self/ns/net"):
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return True
    try:
        trial = ["unshare", "--net", "sh", "-c", "ip link set lo up && nft -f -"]
        subprocess.run(trial, input=PROBE, text=True, check=True, capture_output=True)
    except (OSError, subprocess.CalledProcessError):
        return False
    script = f'{INSIDE}=$(readlink /proc/self/ns/net) exec "$@"'
    os.execvp("unshare", ["unshare", "--net", "sh", "-c", script, "sh", sys.executable, *sys.argv])


class Network:
    def __init__(self, processes):
        marks = [f"tcp flags & (syn | ack) == syn meta skgid {p.group} ct mark set {p.group}" for p in processes]
        _nft(
            "add table inet outside",
            "add chain inet outside senders { type filter hook output priority 0; }",
            "add chain inet outside cuts { type filter hook input priority 0; }",
            *(f"add rule inet outside senders {mark}" for mark in marks),
        )

    def silence(self, senders, receivers):
        """Drops what the senders say to the receivers, whichever of them opened the connection."""
        self._drop(*_between(senders, receivers))

    def reset(self, senders, receivers):
        """Resets the senders' connections to the receivers, who are told nothing. New ones go unanswered."""
        matches = _between(senders, receivers)
        self._drop("ct state invalid", *(f"{match} tcp flags & (syn | ack) == syn" for match in matches))
        _nft(*(f"add rule inet outside cuts {match} reject with tcp reset" for match in matches))

    def cut(self, these, those):
        self.silence(these, those)
        self.silence(those, these)

    def lose(self, percent):
        """Among the cluster's processes. The recorder's connections have no mark."""
        self._drop(f"ct mark != 0 numgen random mod 100 < {percent}")

    def divert(self, sender, address, elsewhere):
        """The sender's new connections to that address go elsewhere. Healing does not end that."""
        match = f"meta skgid {sender.group} ip daddr {address[0]} tcp dport {address[1]}"
        _nft(
            "add table ip detours",
            "add chain ip detours out { type nat hook output priority -100; }",
            f"add rule ip detours out {match} dnat to {elsewhere[0]}:{elsewhere[1]}",
        )

    def end_diversions(self):
        _nft("add table ip detours", "delete table ip detours")

    def heal(self):
        _nft("flush chain inet outside cuts")

    def _drop(self, *matches):
        _nft(*(f"add rule inet outside cuts {match} drop" for match in matches))


def _between(senders, receivers):
    return [
        *(f"ct mark {_groups(senders)} ip daddr {p.host} tcp dport {port}" for p in receivers for port in p.ports),
        *(f"ct mark {_groups(receivers)} ip saddr {p.host} tcp sport {port}" for p in senders for port in p.ports),
    ]


def _groups(processes):
    return "{ " + ", ".join(str(process.group) for process in processes) + " }"


def _nft(*commands):
    subprocess.run(["nft", "-f", "-"], input="\n".join(commands) + "\n", text=True, check=True)
