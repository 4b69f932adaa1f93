"""Disks that fill up, folders that do not belong, twins, and shards that disagree."""

import copy
import hashlib
import json
import os
import re
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from testbed import disks, hardware, native
from testbed.network import Network

from .caller import SHARDS, STEADY, alone, expect, until
from .traffic import Traffic

MIB = 2**20
# What a folder of each of these formats might say of itself. The last line is the XXH3 of the others.
NAMEPLATES = {
    3: "Tollgate data folder, format 3\nanother release\ndc8d7547218e6788\n",
    99: "Tollgate data folder, format 99\nanother release\nc02dfefb06ef21c9\n",
}


def digests(folder):
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in folder.rglob("*") if path.is_file()}


def size_of(folder, pattern="*"):
    """Files come and go while this looks."""
    found = subprocess.run(["du", "--bytes", "--total", "-s", *folder.glob(pattern)], capture_output=True, text=True)
    return int(found.stdout.split()[-2])


def refuses(server):
    """Starts a server that must exit, and returns its last words."""
    server.start()
    until(lambda: server.child.poll(), f"{server.name} refused to run")
    server.kill()
    return server.log.read_text().splitlines()[-1]


def expect_no_commit(it, payer, payee):
    for _ in range(4):
        expect(it.pay(payer, payee, 1, "fast"), code="unavailable")
        time.sleep(1)


@alone("F15", settings=["snapshot_bytes=65536"], small_disks=True)
def a_disk_without_room_for_a_snapshot_loses_nothing(it):
    fill_disks(it)


@alone("F15", small_disks=True)
def a_disk_without_room_for_the_log_loses_nothing(it):
    fill_disks(it)


def fill_disks(it):
    cluster, servers = it.cluster, it.cluster.shards[0]
    payer, payee, sent = it.wallet(0, 10**9), it.wallet(0), {}

    def restart_what_has_stopped():
        for server in cluster.servers:
            if not server.child or server.child.poll() is not None:
                server.kill()
                server.start()

    def has_filled_up():
        rows = [it.payment(payer, payee, 1) for _ in range(1000)]
        for row, result in zip(rows, it.ask("POST", "/v1/transfers/batch", rows)["results"]):
            sent[row["key"]] = result
        restart_what_has_stopped()
        return "code" in result and sum("No space left" in server.log.read_text() for server in servers) >= 2

    with Traffic(it) as traffic:
        for ballast in (ballasts := [cluster.folder / server.machine / "ballast" for server in servers]):
            subprocess.run(["dd", "if=/dev/zero", f"of={ballast}", "bs=4096"], capture_output=True)
        until(has_filled_up, "a majority stopped")
        for _ in range(3):
            has_filled_up()
        # What any of them kept only in memory is now gone.
        for server in servers:
            server.kill()
    starved = {server: server.child for server in cluster.servers if server.child}
    for ballast in ballasts:
        ballast.unlink()

    def is_healthy():
        # One that has just found the disk full may take a moment to end. None that starts from now on may stop.
        for server, child in starved.items():
            if server.child is child and child.poll() is not None:
                server.kill()
        cluster.heal()
        return not it.run("status", "--check")

    until(is_healthy, "the cluster recovered")
    it.heal()
    traffic.check()
    paid = {event["key"] for event in it.history(payer) if event["type"] == "completed"}
    assert all(key in paid for key, result in sent.items() if result.get("status") == "completed")
    expect(it.ask("GET", f"/v1/wallets/{payee}"), final=sum(key in paid for key in sent))


@alone("D39")
def other_versions_are_turned_away(it):
    cluster, server, wallet = it.cluster, it.cluster.shards[0][1], it.wallet(0, 5)
    version = native.version_of(address := cluster.address(0, 0))
    for other in (version - 1, version + 1):
        connection = native.Connection(address)
        connection.write(native.greeting(other))
        said = connection.read()
        assert b"%d" % version in said and b"%d" % other in said, said
    server.kill()
    for other, text in NAMEPLATES.items():
        for path in (path for name in disks.NAMEPLATES for path in server.folder.rglob(name) if path.is_file()):
            path.write_text(text)
        before = digests(server.folder)
        assert str(other) in refuses(server) and digests(server.folder) == before
    assert it.run("backup", backup := cluster.folder / "backup") == 0
    manifest = json.loads((backup / "manifest.json").read_text())
    for other in (3, 99):
        (backup / "manifest.json").write_text(json.dumps(manifest | {"format": other}))
        out = cluster.folder / "out"
        for words in (["backup", backup, "--verify"], ["export", out, "--from", backup]):
            assert it.run(*words), words
        assert it.run("restore", backup, "--dev", f"--dir={out}") and not list(out.rglob("snapshot"))
    expect(it.ask("GET", f"/v1/wallets/{wallet}"), final=5)


@alone("F17 D66")
def nothing_of_another_cluster_is_accepted(it):
    cluster, (dead, impostor, _) = it.cluster, it.cluster.shards[0]
    payer, payee = it.wallet(0, 100), it.wallet(0)
    other, secrets = cluster.folder / "other", cluster.folder / "secrets"
    hosts = [f"{machine['name']}={machine['host']}" for machine in cluster.file["machines"]]
    assert it.run("init", "--shards=4", "--replicas=3", f"--out={other}", *hosts) == 0
    assert it.send("GET", "/v1/status", token=(other / "secrets/root.token").read_text().strip()).status == 401
    assert not native.answers_without_tls(cluster.address(0, 0), native.version_of(cluster.address(0, 0)))
    # The true folder at the true address, and only the certificate is wrong. The majority needs this replica.
    dead.kill()
    impostor.kill()
    shutil.copytree(other / "secrets", forged := cluster.folder / "forged", ignore=shutil.ignore_patterns("machines"))
    # Its authority has the true one's name, and another key.
    words = ["openssl", "x509", "-in", cluster.ca, "-signkey", forged / "ca.key", "-out", forged / "ca.pem"]
    subprocess.run(words, check=True, capture_output=True)
    assert it.run("certify", f"--secrets={forged}") == 0
    # It believes both authorities, so only its peer can notice.
    (forged / "ca.pem").write_text((forged / "ca.pem").read_text() + cluster.ca.read_text())
    impostor.command[-1] = f"--secrets={forged}"
    impostor.start()
    time.sleep(3)
    expect_no_commit(it, payer, payee)
    assert impostor.child.poll() is None, "the impostor did not run"
    impostor.kill()
    impostor.command[-1] = f"--secrets={secrets}"
    impostor.start()
    expect(it.insist("POST", "/v1/transfers", it.payment(payer, payee, 1)), status="completed")
    before, usual = digests(dead.folder), dead.command
    dead.command = [str(word).replace(f"={cluster.folder}/cluster.toml", f"={other}/cluster.toml") for word in usual]
    dead.command[-1] = f"--secrets={other}/secrets"
    assert "cluster" in refuses(dead) and digests(dead.folder) == before


@alone("D64 F14")
def a_twin_does_not_count(it):
    cluster, (first, second, original) = it.cluster, it.cluster.shards[0]
    payer, payee = it.wallet(0, 100), it.wallet(0)
    twin = copy.copy(original)
    twin.child, twin.log = None, cluster.folder / "twin.log"
    refuses(twin)
    with Traffic(it, shards=[0, 1]) as traffic:
        # The twin has a copy of the folder, and believes that its machine has another address.
        original.kill()
        shutil.copytree(original.folder, folder := cluster.folder / "twin")
        original.start()
        text = (cluster.folder / "cluster.toml").read_text().replace(f'"{original.host}"', f'"{original.host}0"')
        for path in (folder / "cluster.toml", edited := cluster.folder / "twin.toml"):
            path.write_text(text)
        changes = {"--dir": folder, "--cluster": edited}
        twin.command = [f"{name}={changes[name]}" if name in changes else word
                        for word in original.command for name in [str(word).partition("=")[0]]]  # fmt: skip
        cluster.processes.append(twin)
        twin.start()
        time.sleep(4)
        traffic.wait_for_more()
        until(lambda: "clone" in twin.log.read_text(), "the twin was told what it is")
        first.kill()
        second.kill()
        expect_no_commit(it, payer, payee)
        # Nor does it take the place of the original, beside a replica that has missed nothing.
        original.kill()
        first.start()
        expect_no_commit(it, payer, payee)
    cluster.processes.pop().kill()
    it.heal()
    traffic.check()


@alone("D64 F14", may_cut=True, is_apart=True, is_slow=True)
def a_twin_at_its_originals_address_does_not_count_beside_it(it):
    """The shard is split in two, and each part has one of the twins. Both parts are asked for the same money."""
    cluster, (first, second, original) = it.cluster, it.cluster.shards[0]
    wallet, network, address = it.wallet(0, 100), cluster.network, cluster.address(0, 2)
    cluster.stop()
    hardware.prepare(cluster)
    twin = copy.copy(original)
    twin.log, twin.host, twin.group = cluster.folder / "twin.log", "127.0.0.2", 30_000
    twin.environment = original.environment | {"LISTEN_AT": twin.host}
    twin.folder = shutil.copytree(original.folder, cluster.folder / "twin")
    twin.command = [f"--dir={twin.folder}" if str(word).startswith("--dir=") else word for word in original.command]
    Network([twin])
    it.heal()
    cluster.processes.append(twin)

    def turn_to_twin(*processes):
        network.end_diversions()
        for process in processes:
            network.divert(process, address, (twin.host, address[1]))

    # The twin joins while the original is paused, and the original then wakes up beside a peer that has restarted.
    original.pause()
    turn_to_twin(first, second, *cluster.gateways[:2])
    for process in (twin, first, second, *cluster.gateways[:2]):
        process.kill()
        process.start()
    until(lambda: it.is_listening(1), "the gateway had started")
    until(lambda: json.load(it.send("GET", "/v1/status", via=1)).get("healthy"), "the twin had joined")
    turn_to_twin(second, cluster.gateways[1])
    network.cut([first], [second])
    for via, stranger in enumerate((second, first)):
        network.silence([cluster.gateways[via]], [stranger])
    for process in (first, cluster.gateways[0]):
        process.kill()
        process.start()
    original.start()
    until(lambda: it.is_listening(0), "the gateway had started")
    requests = [{"key": key, "from": wallet, "amount": 100} for key in "ab"]
    redeemed, end = set(), time.monotonic() + 10
    with ThreadPoolExecutor() as pool:
        while time.monotonic() < end:
            answers = pool.map(lambda via: it.ask("POST", "/v1/redemptions", requests[via], via=via), (0, 1))
            redeemed |= {answer["key"] for answer in answers if answer["status"] == "completed"}
            time.sleep(0.2)
    assert len(redeemed) < 2, "both parts paid the same money"


@alone("D17 D55 D56 D63")
def shards_that_disagree_halt_their_channel(it):
    servers = it.cluster.shards[1]
    payer, payee = it.wallet(1, 100), it.wallet(0, 100)
    others = [it.wallet(2, 100), it.wallet(3, 100)]
    for server in servers:
        server.kill()
    for server in servers:
        disks.keep_copy(server)
    it.heal()
    expect(it.pay(payer, payee, 7), status="completed")
    for server in servers:
        server.kill()
    for server in servers:
        disks.put_back_copy(server, None)
        server.start()
    expect_no_commit(it, payer, payee)
    for server in servers:
        it.run("trust-disk", f"--dir={server.folder}", "--yes")
    # This receipt has the number of the lost one. To guess would be to call it credited.
    expect(it.insist("GET", f"/v1/wallets/{payer}"), final=100)
    it.ask("POST", "/v1/transfers", again := it.payment(payer, payee, 9, "fast"))
    until(lambda: re.search(r"tollgate_channels_halted\S* [1-9]", it.metrics()), "the channel halted")
    for ends in (others, others[::-1], (payee, others[0]), (others[0], payee), (payer, others[1]), (others[1], payer)):
        expect(it.insist("POST", "/v1/transfers", it.payment(*ends, 1)), status="completed")
    assert it.ask("POST", "/v1/transfers", again | {"tier": "safe"}).get("status") != "completed"
    expect(it.ask("GET", f"/v1/wallets/{payee}"), final=107)
    assert it.run("audit") and it.run("status", "--check") and it.run("backup", it.cluster.folder / "backup")


@alone("D55", is_slow=True)
def a_lost_credit_halts_its_channel_at_both_ends(it):
    servers, payer, payee, third = it.cluster.shards[1], it.wallet(0, 100), it.wallet(1, 100), it.wallet(2, 100)
    for server in servers:
        server.kill()
    for server in servers:
        disks.keep_copy(server)
    it.heal()
    expect(it.insist("POST", "/v1/transfers", it.payment(payer, payee, 7)), status="completed")
    for server in servers:
        server.kill()
    for server in servers:
        disks.put_back_copy(server, None)
        server.start()
    expect_no_commit(it, payee, third)
    for server in servers:
        it.run("trust-disk", f"--dir={server.folder}", "--yes")
    until(lambda: len(re.findall(r"tollgate_channels_halted\S* [1-9]", it.metrics())) == 2, "both ends had halted")
    for ends in ((payer, payee), (payee, payer)):
        until(lambda: it.send("GET", f"/v1/wallets/{ends[0]}").status == 200, "the gateway had found the leader")
        expect(it.pay(*ends, 1, "fast"), code="window_full", effect="none")
    for ends in ((payer, third), (third, payee)):
        expect(it.insist("POST", "/v1/transfers", it.payment(*ends, 1)), status="completed")
    assert it.run("audit") and it.run("status", "--check")


@alone("D63", replicas=1)
def a_shard_of_one_never_starts_from_a_lost_disk(it):
    payer, payee, (server,) = it.wallet(1, 5), it.wallet(1), it.cluster.shards[1]
    server.kill()
    disks.wipe(server, None)
    server.start()
    time.sleep(3)
    it.run("trust-disk", f"--dir={server.folder}", "--yes")
    expect_no_commit(it, payer, payee)


@alone("D65", settings=["snapshot_bytes=1048576"], is_slow=True)
def an_idle_replica_does_not_keep_the_log(it):
    busy, idle = 0, max(set(range(SHARDS)).difference(it.cluster.apart_from(0))) or 1
    payer, payee, quiet = it.wallet(busy, 10**9), it.wallet(busy), it.wallet(idle, 5)
    # Each has a key of 64 bytes that cannot be compressed to less than 32, so the log takes over 100 MiB in all.
    for batch in range(400):
        keys = (hashlib.sha256(f"{batch} {row}".encode()).hexdigest() for row in range(5000))
        rows = [{"key": key, "from": payer, "to": payee, "amount": 1, "tier": "fast"} for key in keys]
        it.ask("POST", "/v1/transfers/batch", rows)
        for server in it.cluster.shards[busy]:
            assert (size := size_of(server.folder, "log-*")) < 80 * MIB, f"{server.name} has {size} bytes of log"
    assert it.ask("GET", f"/v1/wallets/{payee}")["final"] > 1_500_000
    it.cluster.stop()
    it.heal()
    expect(it.ask("GET", f"/v1/wallets/{quiet}"), final=5)


@alone("D65", settings=["snapshot_bytes=1048576"], may_cut=True, is_shared=True, is_slow=True)
def a_stopped_replica_does_not_keep_the_log(it):
    """Its own folder is full, so it can neither take a snapshot nor go on."""
    server, stuck = it.cluster.shards[0][2], max(set(range(SHARDS)).difference(it.cluster.apart_from(0)))
    seat = it.cluster.shards[stuck].index(server)
    server.kill()
    folder = server.folder / f"{stuck}.{seat}"
    kept = shutil.copytree(folder, it.cluster.folder / "kept")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", folder], check=True)
    shutil.copytree(kept, folder, dirs_exist_ok=True)
    it.heal()
    subprocess.run(["dd", "if=/dev/zero", f"of={folder}/ballast", "bs=4096"], capture_output=True)
    pairs, sizes = [(it.wallet(shard, 10**9), it.wallet(shard)) for shard in (0, stuck)], []
    # The log takes over 120 MiB in all, and a twentieth of that is the stopped replica's.
    for batch in range(800):
        keys = (hashlib.sha256(f"{batch} {row}".encode()).hexdigest() for row in range(5000))
        payer, payee = pairs[batch % 20 == 0]
        rows = [{"key": key, "from": payer, "to": payee, "amount": 1, "tier": "fast"} for key in keys]
        it.ask("POST", "/v1/transfers/batch", rows)
        sizes.append(size_of(server.folder, "log-*"))
    assert "No space left" in server.log.read_text()
    assert max(sizes) < 90 * MIB, sizes
    subprocess.run(["mount", "-o", "remount,size=256m", folder], check=True)
    it.heal()
    expect(it.insist("POST", "/v1/checkpoints"), balanced=True)
    it.cluster.stop()
    subprocess.run(["umount", folder], check=True)


@alone("D33", shards=1, replicas=1, retention_s=5, is_slow=True)
def a_retention_levels_the_disk_off(it):
    words = ["bench", "--keys=uuid7", "--wallets=1000", "--cross-shard=0", "--reads=0", "--declines=0", "--onward=0"]
    words += ["--rate=100000", "--duration=100s", "--tiers=0,1,0", "--quiet", "--json"]
    options = {"env": it.cluster.environment(), "stdout": subprocess.PIPE, "text": True}
    bench, sizes = subprocess.Popen([it.cluster.binary, *words], **options), []
    while bench.poll() is None:
        sizes.append(size_of(it.cluster.servers[0].folder))
        time.sleep(1)
    assert bench.returncode in (0, 3) and json.loads(bench.stdout.read())["offered"] > 9_000_000
    # Five seconds of history are 25 MB, and all of it would be over 400 MB.
    assert max(sizes) < 230e6, sizes


def replace_in_memory(server, old, new):
    """Returns how often that number was in the writable memory of a running server."""
    count, (old, new) = 0, (number.to_bytes(8, sys.byteorder) for number in (old, new))
    with open(f"/proc/{server.child.pid}/mem", "r+b", buffering=0) as memory:
        for line in Path(f"/proc/{server.child.pid}/maps").read_text().splitlines():
            start, end = (int(bound, 16) for bound in line.split()[0].split("-"))
            if line.split()[1] == "rw-p":
                for found in re.finditer(re.escape(old), os.pread(memory.fileno(), end - start, start)):
                    count += os.pwrite(memory.fileno(), new, start + found.start()) // len(new)
    return count


def corrupt_a_balance(it, seat):
    """A bit flips in one replica's memory. The sum is in no log entry, so only the books have it."""
    wallet, server, parts = it.wallet(0), it.cluster.shards[0][seat], (0x1234_5678_9A00, 0x0101_0101_01BC + seat)
    for part in parts:
        expect(it.issue(wallet, part), status="completed")
    it.wait_for_first_seats()
    time.sleep(1)
    server.pause()
    time.sleep(0.1)
    assert replace_in_memory(server, sum(parts), sum(parts) ^ 1 << 50)
    server.start()
    return wallet, server, sum(parts)


@alone("D55", settings=STEADY)
def a_replica_with_other_books_stops_and_is_rebuilt(it):
    for seat in (1, 0):
        wallet, server, balance = corrupt_a_balance(it, seat)
        until(lambda: it.send("POST", "/v1/checkpoints") and "books differ" in server.log.read_text(), "it stopped")
        # Its own process ends. A shared server starts it again.
        until(lambda: it.cluster.shared or server.child.poll(), "its process ended")
        if not it.cluster.shared:
            server.kill()
        it.heal()
        it.wait_for_first_seats()
        expect(it.insist("GET", f"/v1/wallets/{wallet}"), final=balance)
        expect(it.insist("POST", "/v1/checkpoints"), balanced=True)


@alone("D60", is_slow=True)
def a_shard_with_slow_disks_keeps_a_leader(it):
    """Each sync waits for a moment that comes once a second, which is over three election timeouts."""
    keep_a_leader(it, 1, 12)


@alone("D60", is_slow=True)
def a_shard_keeps_a_leader_although_each_sync_takes_four_seconds(it):
    keep_a_leader(it, 4, 4)


def keep_a_leader(it, sync_s, payments):
    cluster, payer, payee = it.cluster, it.wallet(0, 100), it.wallet(0)
    cluster.stop()
    hardware.prepare(cluster)
    it.heal()
    it.wait_for_first_seats()
    flags, is_over = [Path(server.environment["HANG_WHILE"]) for server in cluster.shards[0]], threading.Event()

    def slow_down():
        while not is_over.wait(0.06):
            for flag in flags:
                flag.touch()
            time.sleep(sync_s)
            for flag in flags:
                flag.unlink()

    def pay_and_see_term():
        expect(it.insist("POST", "/v1/transfers", it.payment(payer, payee, 1)), status="completed")
        return it.status()["shards"][0]["term"]

    threading.Thread(target=slow_down, daemon=True).start()
    cluster.shards[0][0].kill()
    terms = [pay_and_see_term() for _ in range(payments)]
    is_over.set()
    assert len(set(terms)) == 1, terms
