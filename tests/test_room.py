"""Moves and repairs on disks with little room never harm the replicas that serve there."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from conftest import BINARY
from released.cluster import wait_until
from released.fleet import SUBNET, Fleet

from tollgate import new_key

MIB = 2**20
PAYMENT = {"from": 1, "to": 2, "amount": 1}


class SmallDisks(Fleet):
    """Each machine's folder is a small volume, in a mount namespace that one process keeps."""

    def __init__(self, folder):
        if subprocess.run(["unshare", "--mount", "true"]).returncode:
            pytest.skip("a small disk needs a mount namespace")
        mounts = [f"mount --mkdir -t tmpfs -o size=400M tmpfs {name}" for name in "abcd"]
        script = " && ".join([*mounts, "echo", "exec cat"])
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.keeper = subprocess.Popen(["unshare", "-m", "sh", "-c", script], cwd=folder, **pipes)
        assert self.keeper.stdout.readline()
        super().__init__(BINARY, folder)

    def __exit__(self, *_):
        super().__exit__()
        self.keeper.communicate()

    def disk(self, name):
        return Path(f"/proc/{self.keeper.pid}/cwd/{name}")

    def start(self, name, *flags):
        inside = ["nsenter", f"--target={self.keeper.pid}", "--mount", "--wd", BINARY]
        words = ["up", f"--machine={name}", f"--dir={name}/data", *flags]
        self._running[name] = subprocess.Popen([*inside, *words])

    def free_mib(self, name):
        it = os.statvfs(self.disk(name))
        return it.f_bavail * it.f_frsize // MIB

    def leave_free(self, name, mib):
        with (self.disk(name) / "ballast").open("wb") as ballast:
            os.posix_fallocate(ballast.fileno(), 0, (self.free_mib(name) - mib) * MIB)

    def found_with_history(self, payments, one=PAYMENT, after_funding=lambda: None):
        """One shard on three machines. A thousand payments take about 200 KiB."""
        self.init("--shards=1", "--set=snapshot_bytes=4000000", "--set=copy_mib_per_s=50")
        for name in "abc":
            self.start(name, "--found")
        self.wait_until_healthy()
        with self.client() as ledger:
            ledger.open_wallets([1, 2])
            ledger.issue(key=new_key(), to=1, amount=payments)
        after_funding()
        with self.connect() as gateway:
            for first in range(0, payments, 5000):
                keys = range(first, first + 5000)
                batch = [one | {"key": f"k{n}", "reference": os.urandom(64).hex()} for n in keys]

                def completes(batch=batch):
                    answer = gateway.post("/v1/transfers/batch", json={"transfers": batch}).json()
                    return {it["status"] for it in answer.get("results", [])} == {"completed"}

                wait_until("a batch completes", completes)

    def holder(self, seat):
        return self.file["shards"][0]["seats"][seat]["machine"]


def test_a_move_is_refused_or_dropped_before_it_fills_a_disk(tmp_path):
    """Bug 553."""
    with SmallDisks(tmp_path) as fleet:
        fleet.found_with_history(150_000)
        fleet.leave_free("d", 40)

        # Nobody can ask a new machine beforehand, so it guards itself.
        spec = f"d={SUBNET}.4:18400"
        fleet.kill_command(["move", "0.0", "--to", spec], lambda: "d" in fleet.machines)
        fleet.start("d")
        assert "no room on machine d" in fleet.refusal(1, "move", "0.0", "--to=d")
        assert fleet.holder(0) != "d" and fleet.free_mib("d") >= 36
        fleet.wait_until_healthy()

        # A seat that has moved at once waits for room, and then goes on by itself.
        assert "no room on machine d" in fleet.refusal(1, "move", "0.0", "--to=d", "--at-once")
        assert "It cannot copy its shard" in fleet.run("status") and fleet.free_mib("d") >= 30
        (fleet.disk("d") / "ballast").unlink()
        fleet.wait_until_healthy()

        # A machine that has replicas is asked first.
        fleet.leave_free("d", 40)
        wait_until("it has noticed", lambda: "none has begun" in refusal_of_second_move(fleet))
        assert fleet.holder(1) != "d"


def refusal_of_second_move(fleet):
    return fleet.refusal(1, "move", "0.1", "--to=d")


def test_a_damaged_history_is_copied_again_in_the_room_that_it_had(tmp_path):
    """Bug 555."""
    with SmallDisks(tmp_path) as fleet:
        fleet.found_with_history(400_000)
        fleet.drain("c")
        fleet.leave_free("c", 45)
        [head] = fleet.disk("c").glob("data/server/0.*/archive/events/current")
        head.write_bytes(head.read_bytes()[::-1])
        fleet.start("c")
        fleet.wait_until_healthy()
        log = (fleet.disk("c") / "data/logs/server.log").read_text()
        assert "will be rebuilt from peers" in log and "No space left" not in log


def test_a_copy_needs_room_for_its_holds_and_not_only_for_its_history(tmp_path):
    """Bug 690."""
    with SmallDisks(tmp_path) as fleet:
        fleet.found_with_history(150_000, {"kind": "hold", "from": 1, "amount": 1})
        fleet.leave_free("d", 75)
        spec = f"d={SUBNET}.4:18400"
        fleet.kill_command(["move", "0.0", "--to", spec], lambda: "d" in fleet.machines)
        fleet.start("d")
        assert "no room on machine d" in fleet.refusal(1, "move", "0.0", "--to=d")
        assert fleet.holder(0) != "d" and fleet.free_mib("d") >= 70
        (fleet.disk("d") / "ballast").unlink()
        fleet.run("move", "0.0", "--to=d")


def test_recover_stops_at_a_disks_reserve_and_carries_on_with_room(tmp_path):
    """Bug 693."""
    with SmallDisks(tmp_path) as fleet:
        fleet.found_with_history(150_000, after_funding=lambda: fleet.run("backup", "old"))
        fleet.run("export", "events")
        fleet.stop()
        for name in "abc":
            shutil.rmtree(fleet.disk(name) / "data")
        shutil.rmtree(tmp_path / "secrets")
        (tmp_path / "cluster.toml").unlink()
        fleet.init("--restore=old")
        for name in "abc":
            fleet.run("restore", "old", f"--machine={name}", f"--dir={fleet.disk(name)}/data")
            fleet.start(name)
        fleet.wait_until_healthy()
        fleet.leave_free("c", 35)
        assert "machine c is down to its reserve" in fleet.refusal(1, "recover", "events")
        (fleet.disk("c") / "ballast").unlink()
        wait_until("it has noticed", lambda: fleet._try("recover", "events").returncode == 0)
        with fleet.connect() as gateway:
            assert gateway.get("/v1/wallets/2").json()["final"] == 150_000
