"""Measures the calls that one process makes, against a dev cluster that it starts.

    python clients/python/bench.py target/release/tollgate --secure --shards=2 --replicas=1

It measures whichever `tollgate` package it can import. Every key is new, the wallets are drawn by
Zipf's law, and every answer and each wallet's last balance is checked.
"""

import argparse
import asyncio
import itertools
import random
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import tollgate

WALLETS = range(1, 1_001)
FUNDS = 10**9
BATCH_ROWS = 5_000


class Load:
    def __init__(self, access: dict[str, Any], tier: str, seconds: float):
        self.access, self.tier, self.seconds = access, tier, seconds
        self.ledger = tollgate.Client(**access)
        self.numbers = itertools.count()
        drawn = random.choices(WALLETS, [1 / rank for rank in WALLETS], k=100_000)
        self.pairs = [pair for pair in itertools.pairwise(drawn) if pair[0] != pair[1]]
        self.times_s: list[float] = []
        self.ledger.open_wallets(WALLETS)
        for wallet in WALLETS:
            self.ledger.issue(key="funds", to=wallet, amount=FUNDS)

    def next_order(self) -> dict[str, Any]:
        number = next(self.numbers)
        payer, payee = self.pairs[number % len(self.pairs)]
        return {"key": f"k{number}", "payer": payer, "payee": payee, "amount": 1, "tier": self.tier}

    def check(self, order: dict[str, Any], outcome: object, started: float) -> None:
        self.times_s.append(time.monotonic() - started)
        assert isinstance(outcome, tollgate.Outcome) and outcome.key == order["key"], outcome
        assert outcome.status in ("tentative", "debited", "completed"), outcome

    def threads(self, count: int, end: float) -> None:
        def pay(_: int) -> None:
            while (started := time.monotonic()) < end:
                order = self.next_order()
                self.check(order, self.ledger.transfer(**order), started)

        with ThreadPoolExecutor(count) as pool:
            list(pool.map(pay, range(count)))

    def threads_beside_computing(self, count: int, end: float) -> None:
        with ThreadPoolExecutor(1) as pool:
            paying = pool.submit(self.threads, count, end)
            while time.monotonic() < end:
                sum(range(1_000))
        paying.result()

    def tasks(self, count: int, end: float) -> None:
        ledger = tollgate.AsyncClient(**self.access)

        async def pay() -> None:
            while (started := time.monotonic()) < end:
                order = self.next_order()
                self.check(order, await ledger.transfer(**order), started)

        async def run() -> None:
            async with ledger:
                await asyncio.gather(*(pay() for _ in range(count)))

        asyncio.run(run())

    def batch(self, rows: int, end: float) -> None:
        while (started := time.monotonic()) < end:
            orders = [self.next_order() for _ in range(rows)]
            results = self.ledger.batch([tollgate.Payment(**order) for order in orders])
            for order, result in zip(orders, results, strict=True):
                self.check(order, result, started)

    def measure(self, run: Callable[[int, float], None], count: int) -> None:
        self.times_s = []
        started, cpu_s = time.monotonic(), time.process_time()
        run(count, started + self.seconds)
        took_s, cpu_s = time.monotonic() - started, time.process_time() - cpu_s
        self.times_s.sort()
        paid = len(self.times_s)
        p50, p99 = (1e3 * self.times_s[int(paid * share)] for share in (0.5, 0.99))
        print(
            f"{run.__name__} {count}: {paid / took_s:,.0f}/s, p50 {p50:.2f} ms, p99 {p99:.2f} ms, "
            f"CPU {1e6 * cpu_s / paid:.0f} us",
            flush=True,
        )

    def check_balances(self) -> None:
        expected = dict.fromkeys(WALLETS, FUNDS)
        for payer, payee in itertools.islice(itertools.cycle(self.pairs), next(self.numbers)):
            expected[payer] -= 1
            expected[payee] += 1
        end = time.monotonic() + 10
        while any(self.ledger.wallet(id).final != final for id, final in expected.items()):
            assert time.monotonic() < end, "a balance is wrong"


@contextmanager
def dev_cluster(binary: str, flags: list[str]) -> Iterator[dict[str, Any]]:
    with tempfile.TemporaryDirectory() as dir:
        command = [binary, "dev", "--port=0", f"--dir={dir}", *flags]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                ready = next(line for line in process.stdout or () if line.startswith("Ready at "))
                access = {"url": ready.split()[-1]}
                if "--secure" in flags:
                    token = Path(dir, "secrets/root.token").read_text()
                    access |= {"ca": f"{dir}/secrets/ca.pem", "token": token}
                yield access
            finally:
                process.terminate()
                process.communicate()


def main() -> None:
    parser = argparse.ArgumentParser(description="Other flags go to `tollgate dev`.")
    parser.add_argument("binary")
    parser.add_argument("--tier", default="safe", choices=["instant", "fast", "safe"])
    parser.add_argument("--seconds", type=float, default=3)
    options, flags = parser.parse_known_args()
    with dev_cluster(options.binary, flags) as access:
        load = Load(access, options.tier, options.seconds)
        load.measure(load.threads, 1)
        load.measure(load.threads, 16)
        load.measure(load.threads_beside_computing, 16)
        if hasattr(tollgate, "AsyncClient"):
            load.measure(load.tasks, 1)
            load.measure(load.tasks, 1_000)
        load.measure(load.batch, BATCH_ROWS)
        load.check_balances()


if __name__ == "__main__":
    main()
