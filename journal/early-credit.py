#!/usr/bin/env python3
"""Measures early credit against today's design: early-credit.py BINARY RTT PORT, one line a run."""

import collections, json, re, subprocess, sys, tempfile, time, urllib.request

binary, rtt, port = sys.argv[1:]
url = f"http://127.0.0.1:{port}"
CHAIN = "--cross-shard 1 --merchant 0 --onward 0.8 --onward-hops 4"
LOADS = {
    "mix": "--rate 2000 --duration 8s",
    "safe": "--rate 1000 --duration 5s --cross-shard 1 --tiers 0,0,1 --onward 0",
    "safe chain": f"--rate 1000 --duration 4s --tiers 0,0,1 --onward-tier safe {CHAIN}",
    "instant chain": f"--rate 1000 --duration 4s --tiers 1,0,0 {CHAIN}",
}
ARMS = {
    'early_credit="off"': list(LOADS),
    'early_credit="safe"': ["mix", "safe", "safe chain"],
    'early_credit="all"': ["instant chain"],
    "lazy_frames_per_s=100000": ["instant chain"],
}


def get(path):
    return urllib.request.urlopen(url + path).read().decode()


def counters():
    time.sleep(1.1)  # The gateway's view of the replicas is a little behind.
    text = get("/metrics")
    found = lambda name: re.findall(rf"^\w+_{name}_total\S* (\S+)", text, re.M)
    return [sum(map(float, found(name))) for name in ("rounds", "round_bytes")]


def spread(times):
    times = sorted(times)
    return [round(times[int(len(times) * share)], 1) for share in (0.5, 0.99)] if times else None


def chains(history):
    """How many were sent; for each chain of five, the ms until all of it is final, and from its
    first hop's sending until that is final, and the same for its last hop."""
    sent, final = [], {}
    for record in map(json.loads, open(history)):
        if "sent" in record:
            sent.append(record["sent"])
        elif record.get("told", {}).get("outcome", {}).get("status") == "completed":
            final[record["told"]["call"]] = record["told"]["at_us"]
    growing, whole = collections.defaultdict(list), []
    for hop in sorted(sent, key=lambda hop: hop["at_us"]):
        transfer = hop["transfer"]
        before = growing[int(transfer["id"].split(":")[0]), transfer["amount"]]
        chain = (before.pop(0) if before else []) + [hop]
        (whole if len(chain) == 5 else growing[transfer["to"], transfer["amount"]]).append(chain)
    whole = [chain for chain in whole if all(hop["call"] in final for hop in chain)]
    took = lambda start, hops: (max(final[hop["call"]] for hop in hops) - start["at_us"]) / 1e3
    return len(sent), {
        "chains": len(whole),
        "final": spread(took(chain[0], chain) for chain in whole),
        "first": spread(took(chain[0], chain[:1]) for chain in whole),
        "last": spread(took(chain[4], chain[4:]) for chain in whole),
    }


def measure(load, folder):
    before, reads = counters(), []
    flags = f"{LOADS[load]} --skip-setup --warmup 1s --history {folder}/history --json"
    run = subprocess.Popen(bench + flags.split(), stdout=subprocess.PIPE)
    time.sleep(1.5)
    for _ in range(30 if load == "safe" else 0):
        asked = time.time()
        get("/v1/wallets/1000000000")  # The merchant.
        reads.append((time.time() - asked) * 1e3)
    report = json.load(run.stdout)
    sent, chained = chains(f"{folder}/history")
    rounds, size = ((now - then) / sent for now, then in zip(counters(), before))
    safe = report["cross_shard"].get("safe") or {}
    return {
        "safe": [safe.get(key) for key in ("p50_ms", "p99_ms", "count")],
        "rounds": round(rounds, 2),
        "bytes": round(size),
        "read": spread(reads),
        "violations": report["violations"],
        "downgrades": report["downgrades"],
        "refusals": report["refusals"],
    } | (chained if "chain" in load else {})


bench = [binary, "bench", "-q", "--url", url, "--wallets", "10000"]
for repeat in range(3):
    for setting, loads in ARMS.items():
        with tempfile.TemporaryDirectory() as folder:
            flags = f"dev --shards 8 --rtt {rtt} --port {port} --dir {folder}/data --set {setting}"
            dev = subprocess.Popen([binary, *flags.split()], stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
            try:
                next(line for line in dev.stdout if b"Ready" in line)
                subprocess.run(bench + ["--setup-only"], check=True, capture_output=True)
                for load in loads:
                    print(json.dumps([rtt, load, setting, measure(load, folder)]), flush=True)
            finally:
                dev.terminate()
                dev.wait()
