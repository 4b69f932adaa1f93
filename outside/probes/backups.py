"""Backups that are taken with money under way, and restored to another shape of cluster."""

import csv
import random
import shutil
import subprocess

from testbed.cluster import Cluster

from .caller import SHARDS, alone, expect, new_key, until


def back_up_with_escrow(it, backup):
    """Returns the rows of escrow.csv. A checkpoint finds some money between two shards only now and then."""
    payers = [it.wallet(shard, 10**9) for shard in range(SHARDS)]

    def has_escrow():
        for folder in (backup, out := backup.with_name("export")):
            shutil.rmtree(folder, ignore_errors=True)
        command = subprocess.Popen([it.cluster.binary, "backup", backup], **quiet)
        while command.poll() is None:
            # Every other one is to a wallet that does not exist, and comes back.
            rows = [
                it.payment(payers[n % SHARDS], payers[n % SHARDS - 1] + n // 4 % 2 * 4000, 1, "fast")
                for n in range(200)
            ]
            it.ask("POST", "/v1/transfers/batch", rows)
        assert command.returncode == it.run("export", out, "--from", backup) == 0
        return len((out / "escrow.csv").read_text().splitlines()) > 1

    quiet = {"env": it.cluster.environment(), "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    until(has_escrow, "a backup had escrow")


@alone("D18 D19 D22 D26 D40 F13")
def a_backup_restores_to_another_shape(it):
    old, backup = it.cluster, it.cluster.folder / "backup"
    redeemer = it.wallet(2, 50)
    expect(it.ask("POST", "/v1/redemptions", {"key": "out", "from": redeemer, "amount": 20}), status="completed")
    assert it.run("set", "caps.amount=7") == 0
    back_up_with_escrow(it, backup)
    issued = it.ask("POST", "/v1/checkpoints")["issued"]
    tables = (old.folder / "export" / f"{name}.csv" for name in ("balances", "escrow", "history"))
    balances, escrow, history = (list(csv.DictReader(path.open())) for path in tables)
    wanted = {int(row["wallet"]): int(row["final"]) for row in balances}
    assert sum(wanted.values()) + sum(int(row["amount"]) for row in escrow) == issued == SHARDS * 10**9 + 30
    assert all(sum(int(row["change"]) for row in history if int(row["wallet"]) == id) == wanted[id] for id in wanted)
    for row in escrow:
        wanted[int(row["to"] if int(row["to"]) in wanted else row["from"])] += int(row["amount"])
    old.power_off()
    it.cluster = new = Cluster(old.binary, old.folder / "new", SHARDS, 5, ["caps.amount=9"], False, not old.shared)
    try:
        (manifest := backup / "manifest.json").rename(aside := old.folder / "manifest.json")
        assert it.run("restore", backup, "--dev", f"--dir={old.folder}/unfinished")
        aside.rename(manifest)
        for machine in new.file["machines"]:
            (new.folder / machine["name"]).mkdir()
        new.restore(backup)
        it.heal()
        new.end_recovery()
        until(lambda: all(it.insist("GET", f"/v1/wallets/{id}")["final"] == wanted[id] for id in wanted), "it paid", 10)
        expect(it.pay(redeemer, balances[0]["wallet"], 8, "instant"), downgraded="amount")
        expect(it.ask("POST", "/v1/checkpoints"), balanced=True, issued=issued)
    finally:
        new.power_off()


@alone("F13 D17 F15", small_disks=True)
def a_backup_onto_a_full_disk_is_not_taken_for_whole(it):
    payer, payee = it.wallet(0, 10**6), it.wallet(1)
    it.ask("POST", "/v1/transfers/batch", [it.payment(payer, payee, 1) for _ in range(3000)])
    assert it.run("backup", whole := it.cluster.folder / "whole") == it.run("export", out := whole / "out") == 0
    for words, model in ((["backup"], whole), (["export"], out), (["export", "--from", whole], out)):
        size = sum(path.stat().st_size for path in model.iterdir() if path.is_file())
        for room in (4096, size // 2, size - 4096):
            small = it.cluster.folder / "small"
            subprocess.run(["mount", "--mkdir", "-t", "tmpfs", "-o", f"size={room}", "tmpfs", small], check=True)
            assert it.run(*words, small / "it"), f"{words} succeeded in {room} of {size} bytes"
            assert not (small / "it/manifest.json").exists()
            subprocess.run(["umount", small], check=True)


@alone("D31 F22", retention_s=5, settings=["snapshot_bytes=131072"])
def a_retention_cannot_be_undone(it):
    cluster, payer, payee = it.cluster, it.wallet(0, 10**6), it.wallet(0)
    expect(it.ask("POST", "/v1/transfers", old := it.payment(payer, payee, 1000)), status="completed")

    def has_expired():
        it.ask("POST", "/v1/transfers/batch", [it.payment(payer, payee, 1) for _ in range(500)])
        return it.ask("POST", "/v1/transfers", old).get("code") == "expired"

    def expect_refusals():
        before = it.ask("GET", f"/v1/wallets/{payee}")["final"]
        assert (again := it.ask("POST", "/v1/transfers", old)).get("code") == "expired" or again[
            "status"
        ] == "completed"
        expect(it.pay(payer, payee, 1, key="plain"), code="invalid_key")
        expect(it.ask("GET", f"/v1/wallets/{payee}"), final=before)

    until(has_expired, "the key expired")
    cluster.stop()
    path = cluster.folder / "cluster.toml"
    lines = [line for line in path.read_text().splitlines() if not line.startswith("retention_hours")]
    path.write_text("\n".join(lines).replace("revision = 1", "revision = 2"))
    it.heal()
    assert "retention_hours" not in cluster.operate("set").stdout
    expect_refusals()
    assert it.run("backup", backup := cluster.folder / "backup") == 0
    cluster.power_off()
    cluster.restore(backup)
    it.heal()
    expect_refusals()


@alone("D19 D25", replicas=1, is_slow=True)
def what_came_after_the_cut_is_recovered_in_order(it):
    """Each payment depends on those before it. Each machine of the new cluster gets only its own shards' files."""
    old, backup, rng, calls = it.cluster, it.cluster.folder / "backup", random.Random(1), []
    wallets = [it.wallet(shard % SHARDS) for shard in range(8)]

    def call(path, body):
        calls.append((path, body, it.insist("POST", path, body)))

    def outcomes():
        return [it.insist("GET", f"/v1/wallets/{wallet}")["final"] for wallet in wallets]

    for turn in range(200):
        if turn == 80:
            assert it.run("backup", backup) == 0
        if turn % 40 == 0:
            wallets.append(4000 + turn // 40)
            call("/v1/wallets", {"id": wallets[-1]})
            call("/v1/issues", {"key": new_key(), "to": wallets[-1], "amount": 100})
        payer = rng.choice(wallets)
        payee = rng.choice([wallet for wallet in (*wallets, 4004, 8001) if wallet != payer])
        call("/v1/transfers", it.payment(payer, payee, rng.randint(1, 30)))
    assert {answer.get("status") for *_, answer in calls} >= {"completed", "rejected"}
    before = outcomes()
    old.power_off()
    it.cluster = new = Cluster(old.binary, old.folder / "new", SHARDS, 3, [], False, old.shared, 6)
    try:
        new.restore(backup, is_split=True)
        it.heal()
        new.end_recovery()
        for path, body, answer in calls[40:]:
            expect(it.insist("POST", path, body), status=answer.get("status"), reason=answer.get("reason"))
        assert outcomes() == before
    finally:
        new.power_off()
