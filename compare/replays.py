"""What the generators of replays share: the cluster's leaders, new wallets and keys, and the files.

The same arguments give the same files, so each load machine can write the folder for itself.
"""

import argparse
import itertools
import json
import random
from pathlib import Path

from harness import Help, Result


def arguments(doc: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=doc, formatter_class=Help)
    parser.add_argument("status", type=Path, help="what `tollgate status --json` printed")
    parser.add_argument("out", type=Path, help="a new folder for the replay")
    parser.add_argument("--machine", required=True, help="to be cut from its followers")
    parser.add_argument("--start-at", type=int, required=True, help="as for `tollgate bench`")
    parser.add_argument("--seconds", type=float, default=4)
    parser.add_argument("--isolate-at", type=float, help="on a dev cluster: cut it at this second")
    return parser


def dated_key(start_at: int, at_us: int, draws: random.Random) -> str:
    """A UUIDv7, so that keys rise with time as a client's do."""
    date, rest = f"{start_at * 1_000 + at_us // 1_000:012x}", f"{2 << 62 | draws.getrandbits(62):x}"
    return f"{date[:8]}-{date[8:]}-7000-{rest[:4]}-{rest[4:]}"


def write_folder(out: Path, files: dict[str, list[str]]) -> None:
    """Makes a folder with a CSV file of these lines under each name."""
    out.mkdir(parents=True)
    for name, lines in files.items():
        (out / f"{name}.csv").write_text("\n".join(lines) + "\n")


class Cut:
    """A cut between one machine and all the followers of one shard that it leads, the victim."""

    def __init__(self, status: Result, machine: str) -> None:
        shards = status["shards"]
        if any(shard["leader"] is None for shard in shards):
            raise SystemExit("some shard has no leader")
        self.machine = machine
        self.leaders = [shard["replicas"][shard["leader"]]["machine"] for shard in shards]
        self.led = [number for number, leader in enumerate(self.leaders) if leader == machine]
        if not any(self.led):
            raise SystemExit(f"{machine} leads no shard, or only the merchant's")
        self.victim = self.led[-1]
        self.followers = {it["machine"] for it in shards[self.victim]["replicas"]} - {machine}

    def shards_not_led_from(self, machines: set[str]) -> list[int]:
        """Those shards, or all but the victim if there are none, as on a single machine."""
        shards = [number for number, leader in enumerate(self.leaders) if leader not in machines]
        return shards or [number for number in range(len(self.leaders)) if number != self.victim]

    def healthy(self) -> list[int]:
        """The shards that keep their leaders."""
        return self.shards_not_led_from({self.machine})

    def in_reach(self) -> list[int]:
        """Those of them that the victim's old leader can still reach directly."""
        return self.shards_not_led_from({self.machine} | self.followers)


class Replay:
    """A replay of instant payments. Its wallets and keys are made from its starting time."""

    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.status = args, json.loads(args.status.read_text())
        self.cut, self.random = Cut(self.status, args.machine), random.Random(args.start_at)
        self.rows = itertools.count(args.start_at * 1_000_000)
        self.funding = ["wallet,amount"]
        self.transfers = ["at_us,id,from,to,amount,tier,after"]

    def wallet(self, shard: int, funds: int) -> int:
        wallet: int = next(self.rows) * len(self.status["shards"]) + shard
        self.funding.append(f"{wallet},{funds}")
        return wallet

    def pay(self, at_us: int, payer: int, payee: int, amount: int, after: str = "") -> str:
        """Gives the payment's ID."""
        key = dated_key(self.args.start_at, at_us, self.random)
        self.transfers.append(f"{at_us},{key},{payer},{payee},{amount},instant,{after}")
        return f"{payer}:{key}"

    def write(self, **more: object) -> None:
        """Writes the folder, and prints the cut to make and the shards for `bench --apart`."""
        cut, files = self.cut, {"funding": self.funding, "transfers": self.transfers}
        if self.args.isolate_at is not None:
            fault = f"{int(self.args.isolate_at * 1e6)},isolate-leader,{cut.victim}"
            files["faults"] = ["at_us,action,shard", fault]
        write_folder(self.args.out, files)
        plan = {"cut": cut.machine, "from": sorted(cut.followers), "victim": cut.victim}
        print(json.dumps(plan | {"apart": cut.led} | more))
