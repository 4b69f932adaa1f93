"""More payments than the servers can carry. The flood and its verdict come from the project's `bench` and `check`."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from testbed.overloads import throttle

from .caller import STEADY, alone, events
from .traffic import Traffic

FLOOD_S = 10


@alone("D89", settings=[*STEADY, "strain_limit_percent=0"], is_slow=True)
def overload_is_refused_truly_while_a_leader_is_killed(it):
    history, is_over = it.cluster.folder / "history.jsonl", threading.Event()
    flood = ["bench", "--mix=brief", "--rate=100000", f"--duration={FLOOD_S}s", "--warmup=0s", "--wallets=20000"]
    it.wait_for_first_seats()
    with Traffic(it) as traffic, ThreadPoolExecutor() as pool:
        stream = it.send("GET", "/v1/events")
        bench = pool.submit(it.cluster.operate, *flood, "--first-wallet=1000000", f"--history={history}", "--json")
        next(event for event in events(stream) if event["type"] == "debited" and event["from"] >= 1_000_000)
        stream.close()
        pool.submit(throttle, it.cluster.servers, is_over)
        time.sleep(FLOOD_S / 3)
        it.cluster.shards[0][0].kill()
        time.sleep(FLOOD_S / 2)
        is_over.set()
        it.heal()
    report = json.loads(bench.result().stdout)
    assert report["outcomes"]["refused"] > 10_000, f"the servers refused too little: {report['outcomes']}"
    assert not (verdict := it.cluster.operate("check", history)).returncode, verdict
    assert "overloaded" not in (mishaps := traffic.check()), f"a quiet client was refused: {mishaps}"
