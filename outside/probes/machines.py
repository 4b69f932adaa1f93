"""`tollgate up`, the cluster file, and the commands that move seats."""

import json
import os
import random
import re
import shlex
import shutil
import signal
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .caller import REPOSITORY, SHARDS, STEADY, alone, expect, until
from .traffic import Traffic

# The documents say 2 s. The rest is for a busy machine.
RESTART_LIMIT_S = 3


def children(up):
    """The command line of each, by its process ID."""
    found = {}
    for path in Path(f"/proc/{up.child.pid}/task").glob("*/children"):
        for pid in read(path).split():
            if "--cluster" in (words := read(f"/proc/{pid}/cmdline")) and "\0up\0" not in words:
                found[int(pid)] = words
    return found


def read(path):
    """What a process says of itself, or nothing if it has ended."""
    try:
        return Path(path).read_text()
    except OSError:
        return ""


def stop(up):
    up.signal(signal.SIGTERM)
    assert up.child.wait(30) == 0
    up.kill()


def start_with(it, up, text):
    """Starts a machine with another cluster file. It is given the usual one at its next start."""
    path, usual = it.cluster.folder / f"edited-{up.machine}.toml", up.command
    path.write_text(text)
    up.command = [f"--cluster={path}" if str(word).startswith("--cluster=") else word for word in usual]
    up.start()
    up.command = usual


def latest_file(it, up):
    return (it.cluster.folder / up.machine / "cluster.toml").read_text()


def revised(text, by=1):
    return re.sub(r"(?m)^revision = (\d+)", lambda old: f"revision = {int(old[1]) + by}", text)


def holders(it):
    return [[replica["machine"] for replica in shard["replicas"]] for shard in it.status()["shards"]]


def without_seat(it, shard):
    it.cluster.read_file()
    return [up for up in it.cluster.processes if up not in it.cluster.shards[shard]]


def folders_of(it, up, seat):
    return list((it.cluster.folder / up.machine).glob(f"*/{seat}*/snapshot"))


def expect_exit(up):
    until(lambda: up.child.poll() is not None, f"{up.name} exited")
    up.kill()


@alone("D37 F20 F24", machines=3)
def up_restarts_its_processes_and_takes_them_along(it):
    up = it.cluster.processes[1]
    up.signal(signal.SIGHUP)
    with Traffic(it) as traffic:
        # The pause doubles with each crash, so it reaches its limit only after five.
        for _ in range(7):
            before = children(up)
            for pid in before:
                os.kill(pid, signal.SIGKILL)
            until(lambda: len(children(up).keys() - before) == len(before), "up restarted them", RESTART_LIMIT_S)
        it.heal()
        # A process that is paused cannot notice anything by itself.
        for pid in (before := children(up)):
            os.kill(pid, signal.SIGSTOP)
        up.kill()
        until(lambda: not any(read(f"/proc/{pid}/cmdline") for pid in before), "they died with up")
    it.heal()
    traffic.check()


@alone("D38 D42", machines=3, settings=STEADY)
def a_rolling_restart_changes_a_setting(it):
    ups = it.cluster.processes
    text = revised(latest_file(it, ups[0])).replace("lazy_feed_ms = 25", "lazy_feed_ms = 20")
    with Traffic(it, via=range(3)) as traffic:
        for up in ups:
            stop(up)
            start_with(it, up, text)
            it.heal()
        # Machines keep what they have learnt, though they are now started with the old file.
        stop(ups[1])
        it.heal()
    assert "reverted" not in traffic.check()
    it.cluster.stop()
    it.heal()
    assert "lazy_feed_ms = 20" in it.cluster.operate("set").stdout


@alone("D42", machines=3)
def every_process_refuses_a_bad_setting(it):
    cluster, up = it.cluster, it.cluster.processes[1]
    stop(up)
    text, path = revised(latest_file(it, up)), cluster.folder / "bad.toml"
    place = [f"--cluster={path}", f"--secrets={cluster.folder}/secrets", f"--machine={up.machine}"]
    data = cluster.folder / up.machine
    server = ["server", f"--dir={data}/server"] if cluster.shared else ["replica", "--shard=0", "--seat=1"]
    server += [] if cluster.shared else [f"--dir={data}/replicas/0.1"]
    bad = [
        "hartbeat_ms = 50", "heartbeat_ms = 0", "heartbeat_ms = 200", "election_timeout_ms = 86400001", "window = 0",
        "retention_hours = 1", "retention_hours = nan", "simulated_rtt_us = 5", "snapshot_bytes = 1",
        "rounds_in_flight = 0", "checkpoint_interval_ms = 99", "wallets_max = 100000001", "rejoin_grace_ms = -1",
    ]  # fmt: skip
    for line in bad:
        name = line.split()[0]
        path.write_text(re.sub(rf"(?m)^{name} = .*\n", "", text).replace("[settings]\n", f"[settings]\n{line}\n"))
        for words in (["up", f"--dir={data}"], ["gateway"], server):
            done = subprocess.run([cluster.binary, *words, *place], capture_output=True, text=True, timeout=30)
            assert done.returncode and path.name in done.stderr, done
    # No refused file may have stuck.
    it.heal()


@alone("D43 D49 D70 F14 F20", machines=5)
def a_replaced_machine_stays_out(it):
    cluster = it.cluster
    gone, witness = cluster.shards[0][1:]
    old = latest_file(it, gone)
    with Traffic(it) as traffic:
        # This one misses the moves, and is the only one that is started with a file from before them.
        away = without_seat(it, 0)[0]
        gone.kill()
        cluster.processes.remove(gone)
        assert it.run("replace", gone.machine) == 0
        it.heal()
        seats = holders(it)
        assert gone.machine not in sum(seats, [])
        for text in (old, revised(old, 100), revised(old, 100).replace("generation = 0", "generation = 9")):
            start_with(it, gone, text)
            expect_exit(gone)
        latest, thief = revised(latest_file(it, witness), 100), f'[[shards.seats]]\nmachine = "{away.machine}"'
        stolen = latest.replace(f'[[shards.seats]]\nmachine = "{seats[0][0]}"', thief, 1)
        for text in (revised(old, 100), stolen, stolen.replace("generation = 0", "generation = 9", 1)):
            away.kill()
            start_with(it, away, text)
            time.sleep(2)
            until(lambda: not it.run("status", "--check") or away.child.poll() is not None, "it served or refused")
            if away.child.poll() is not None:
                away.kill()
            it.heal()
            assert holders(it) == seats
            assert all(f'name = "{gone.machine}"' not in latest_file(it, up) for up in cluster.processes)
    traffic.check()


@alone("D49", machines=5)
def those_who_missed_moves_find_the_cluster(it):
    cluster, stale = it.cluster, it.cluster.folder / "stale.toml"
    wallet, old = it.wallet(0, 5), latest_file(it, cluster.processes[0])
    away, other = sorted(without_seat(it, 0), key=lambda up: up.machine)
    away.kill()
    # One seat goes round, so that two seats end up where the absent machine does not expect them.
    first, second, _ = cluster.shards[0]
    assert it.run("move", "0.0", f"--to={other.machine}") == it.run("move", "0.1", f"--to={first.machine}") == 0
    start_with(it, away, old)
    it.heal()
    via = cluster.processes.index(away)
    expect(it.insist("GET", f"/v1/wallets/{wallet}", via=via), final=5)
    stale.write_text(old)
    assert "final 5" in cluster.operate("wallet", "show", str(wallet), f"--cluster={stale}").stdout


@alone("D44", machines=3)
def a_machine_takes_a_new_address(it):
    cluster, old = it.cluster, it.cluster.processes[1]
    host, data, before = old.host.rpartition(".")[0] + ".77", cluster.folder / old.machine, latest_file(it, old)
    with Traffic(it) as traffic:
        stop(old)
        shutil.copytree(cluster.folder / "secrets", secrets := cluster.folder / "old-secrets")
        (cluster.folder / "cluster.toml").write_text(before.replace(f'"{old.host}"', f'"{host}"'))
        assert it.run("certify") == 0
        shutil.copytree(data.rename(kept := data.with_name("old")), data)
        it.heal()
        cluster.gateways[1].host = host
        expect(it.insist("GET", "/v1/status", via=1), id=cluster.file["id"])
        twin = cluster._up({"name": old.machine, "host": old.host})
        twin.command = [*twin.command[:2], *cluster.layout, f"--machine={old.machine}", f"--dir={kept}"]
        twin.command += ["--cluster=", f"--secrets={secrets}"]
        start_with(it, twin, before)
        expect_exit(twin)
        # The shard now needs the machine at its new address.
        cluster.processes[2].kill()
        traffic.wait_for_more(200)
    it.heal()
    traffic.check()


@alone("D44", machines=3)
def a_stopped_cluster_takes_new_addresses(it):
    cluster = it.cluster
    with Traffic(it) as traffic:
        cluster.stop()
    text = latest_file(it, cluster.processes[0])
    for gateway in cluster.gateways:
        text, gateway.host = text.replace(f'"{gateway.host}"', f'"{gateway.host}0"'), f"{gateway.host}0"
    (cluster.folder / "cluster.toml").write_text(text)
    assert it.run("certify") == 0
    for data in (folders := [cluster.folder / up.machine for up in cluster.processes]):
        until(lambda: not subprocess.run(["flock", "--nonblock", data / "lock", "true"]).returncode, "it stopped")
        shutil.copytree(data.rename(data.with_suffix(".old")), data)
    cluster.heal()
    until(lambda: cluster.operate("status").stdout.count("trust-disk"), "the status asked for the override")
    for data in folders:
        it.run("trust-disk", f"--dir={data}", "--yes")
    it.heal()
    traffic.check()


@alone("D45 D48 D50 D56 F14", machines=4, settings=STEADY)
def moves_revert_nothing_and_leave_nothing(it):
    cluster = it.cluster
    with Traffic(it, via=range(4)) as traffic:
        # In the end no replica of the shard has a disk that saw its first payments.
        for seat in range(3):
            (target,), source = without_seat(it, 0), cluster.shards[0][seat]
            assert folders_of(it, source, f"0.{seat}")
            assert it.run("move", f"0.{seat}", f"--to={target.machine}") == 0
            expect(it.status()["shards"][0]["replicas"][seat], machine=target.machine, up=True, trouble=None)
            until(lambda: not folders_of(it, source, f"0.{seat}"), "up removed the old folder")
    assert not (mishaps := traffic.check()), mishaps
    seats = sorted(f'shard="{shard}",seat="{seat}"' for shard in range(SHARDS) for seat in range(3))
    until(lambda: sorted(re.findall(r"tollgate_replica_up\{(.*)\} 1", it.metrics())) == seats, "each had one series")
    assert not re.search(r"tollgate_replica_up.* 0", it.metrics())


@alone("D48", machines=4, settings=["snapshot_bytes=1048576"], is_slow=True)
def a_moved_shard_has_all_of_a_long_history(it):
    """Each replica in turn is replaced by a copy, and must serve as soon as the command has returned."""
    cluster, payer, payee, paid = it.cluster, it.wallet(0, 10**9), it.wallet(0), set()
    for _ in range(40):
        rows = [it.payment(payer, payee, 1) for _ in range(5000)]
        results = it.ask("POST", "/v1/transfers/batch", rows)["results"]
        paid |= {result["key"] for result in results if result["status"] == "completed"}
    assert len(paid) > 100_000
    for seat in range(3):
        (target,) = without_seat(it, 0)
        assert it.run("move", f"0.{seat}", f"--to={target.machine}") == 0
        expect(it.status()["shards"][0]["replicas"][seat], machine=target.machine, up=True, trouble=None)
    cluster.stop()
    it.heal()
    assert paid <= {event["key"] for event in it.history(payer)}


@alone("D47 D48 D50", machines=5)
def a_move_waits_for_the_third_seat(it):
    cluster, before = it.cluster, holders(it)
    (_, source, third), (target, _) = cluster.shards[0], without_seat(it, 0)
    with Traffic(it) as traffic:
        third.kill()
        until(lambda: not it.status()["shards"][0]["replicas"][2]["up"], "the third seat was missed")
        for more in ([], ["--at-once"]):
            assert it.run("move", "0.1", f"--to={target.machine}", "--timeout=4s", *more)
            assert holders(it) == before and folders_of(it, source, "0.1")
        assert it.run("move", "0.1", f"--to={source.machine}") == 0
        it.heal()
        time.sleep(3)
        assert holders(it) == before, "a move that was called off went through"
    traffic.check()


@alone("D47", machines=5, settings=STEADY)
def two_operators_move_one_seat_at_a_time(it):
    cluster = it.cluster

    def move(seat, target):
        shutil.copy(cluster.folder / "cluster.toml", own := cluster.folder / f"operator-{seat}.toml")
        words = ["move", f"0.{seat}", f"--to={target.machine}", "--timeout=60s", f"--cluster={own}"]
        # The one who loses is told so, and may run it again.
        until(lambda: it.run(*words) == 0, "the move was made")

    with Traffic(it) as traffic, ThreadPoolExecutor() as pool:
        for _ in range(3):
            targets = without_seat(it, 0)
            moves = [pool.submit(move, seat, target) for seat, target in enumerate(targets)]
            for each in moves:
                each.result()
            it.heal()
            assert holders(it)[0][:2] == [target.machine for target in targets]
            # This brings the shared copy of the file up to date.
            assert it.run("move", "0.0", f"--to={targets[0].machine}") == 0
    assert not (mishaps := traffic.check()), mishaps


@alone("D34 D57", machines=3)
def the_unit_never_founds(it):
    cluster, wallet = it.cluster, it.wallet(0, 5)
    for up in cluster.processes:
        stop(up)
    founding = cluster._up(cluster.file["machines"][0], "--found")
    founding.start()
    until(lambda: founding.child.poll(), "--found refused a folder that has been used")
    it.heal()
    expect(it.ask("GET", f"/v1/wallets/{wallet}"), final=5)
    (line,) = re.findall(r"(?m)^ExecStart=\S+ (.*)", (REPOSITORY / "deploy/tollgate.service").read_text())
    for up in cluster.processes:
        stop(up)
        words = line.replace("/etc/tollgate", str(cluster.folder))
        words = words.replace("/var/lib/tollgate", f"{cluster.folder}/empty-{up.machine}")
        up.command, up.environment["TOLLGATE_MACHINE"] = [cluster.binary, *shlex.split(words)], up.machine
    cluster.heal()

    def unfounded():
        shards = json.loads(cluster.operate("status", "--json").stdout or "{}").get("shards", [])
        troubles = (replica["trouble"] or {} for shard in shards for replica in shard["replicas"])
        return sum(trouble.get("code") == "never_founded" for trouble in troubles)

    until(lambda: unfounded() == 3 * SHARDS, "all said so")
    expect(it.ask("POST", "/v1/wallets", {"id": wallet}), code="unavailable")


@alone("D36", machines=3)
def a_cluster_may_mix_layouts(it):
    cluster, (first, changed, _) = it.cluster, it.cluster.processes
    flag = "--process-per-replica"
    with Traffic(it, via=[2]) as traffic:
        stop(changed)
        changed.command = [word for word in changed.command if word != flag] + [flag] * cluster.shared
        if cluster.shared:
            changed.start()
            expect_exit(changed)
        shutil.rmtree(cluster.folder / changed.machine)
        it.heal()
        assert len(children(changed)) == (SHARDS + 1 if cluster.shared else 2)
        # Each majority now has both layouts.
        first.kill()
        traffic.wait_for_more(200)
        thief = cluster._up(cluster.file["machines"][0])
        thief.command[thief.command.index(f"--machine={first.machine}")] = f"--machine={changed.machine}"
        stop(changed)
        thief.start()
        expect_exit(thief)
    it.heal()
    traffic.check()


def lacks_at_most_a_rotation(it) -> bool:
    """An interrupted `replace` leaves the status degraded until it is run again."""
    status = json.loads(it.cluster.operate("status", "--json").stdout or "{}")
    return bool(status) and (status["healthy"] or [each["code"] for each in status["advice"]] == ["rotation_due"])


@alone("D46 D58 F8 F14", machines=5, settings=["snapshot_bytes=131072"], is_slow=True)
def power_cuts_do_not_stop_operations(it):
    """Every machine reboots, or the command dies, at a random moment of `move`, `expand` and at last `replace`."""
    cluster = it.cluster
    with Traffic(it) as traffic:
        for turn in range(13):
            shard = random.randrange(SHARDS)
            words = ["move", f"{shard}.{random.randrange(3)}", f"--to={random.choice(without_seat(it, shard)).machine}"]
            words = ["replace", "m4"] if turn == 12 else ["expand"] if turn % 4 == 3 else words
            quiet = {"env": cluster.environment(), "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
            command = subprocess.Popen([cluster.binary, *words], **quiet)
            time.sleep(random.uniform(0, 2.5))
            command.kill()
            command.wait()
            servers = [pid for up in cluster.processes for pid in children(up)]
            cluster.stop()
            until(lambda: not any(read(f"/proc/{pid}/cmdline") for pid in servers), "every process had died")
            cluster.power_off()
            cluster.heal()
            until(lambda: lacks_at_most_a_rotation(it), "the cluster had recovered")
            assert (done := cluster.operate(*words, "--timeout=60s")).returncode == 0 or turn == 12, done
            assert turn < 12 or "m4" not in sum(holders(it), []), done
            it.heal()
            traffic.wait_for_more()
    traffic.check()


@alone("D38 D45", machines=5, settings=STEADY, is_slow=True)
def native_clients_see_no_error(it):
    cluster, history = it.cluster, it.cluster.folder / "history"
    words = ["bench", "--rate=2000", "--wallets=2000", "--duration=70s", "--json", f"--history={history}"]
    with ThreadPoolExecutor() as pool:
        bench = pool.submit(cluster.operate, *words)
        time.sleep(5)
        for up in cluster.processes:
            stop(up)
            it.heal()
        assert it.run("shrink", "m4") == it.run("replace", "m3") == 0
        assert not bench.done(), "the load ended too soon"
    report = json.loads(bench.result().stdout)
    expect(report, violations=0, refusals={}, failed_reads={}, resolved=0)
    expect(report["reverts"], count=0)
    assert it.run("check", history) == 0


@alone("D46 D47 D50 D51 F14", machines=5, settings=["snapshot_bytes=131072"], is_slow=True)
def a_move_survives_the_loss_of_its_new_disk(it):
    """The new machine is wiped at the moment that the seat becomes its own, or just before."""
    cluster = it.cluster
    with Traffic(it) as traffic, ThreadPoolExecutor() as pool:
        for _ in range(12):
            shard, seat = random.randrange(SHARDS), random.randrange(3)
            target, source = random.choice(without_seat(it, shard)), cluster.shards[shard][seat]
            words = ["move", f"{shard}.{seat}", f"--to={target.machine}", "--timeout=60s"]
            old = max(folders_of(it, source, f"{shard}.{seat}"), key=lambda path: path.stat().st_mtime).parent
            command, processes = pool.submit(it.run, *words), children(target)
            is_early = random.random() < 0.3
            deadline = time.monotonic() + (random.uniform(0, 1) if is_early else 60)
            while time.monotonic() < deadline:
                file = tomllib.loads(latest_file(it, source))
                if file["shards"][shard]["seats"][seat]["machine"] == target.machine:
                    break
                time.sleep(0.001)
            processes |= children(target)
            target.kill()
            until(lambda: not any(read(f"/proc/{pid}/cmdline") for pid in processes), "its processes had died")
            said = "".join(path.read_text() for path in (cluster.folder / target.machine).glob("logs/*.log"))
            shutil.rmtree(cluster.folder / target.machine)
            time.sleep(3)
            has_served = re.search(rf"node={shard}.{seat}\b.*has caught up in its new seat", said)
            assert has_served or old.exists(), "the old folder was removed before the new replica served"
            cluster.heal()
            assert command.result() == 0 or it.run(*words) == 0
            it.heal()
    traffic.check()
