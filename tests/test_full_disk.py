"""The status tells of a full disk, even while the replicas on it serve."""

import os
import re
import subprocess
from pathlib import Path

import pytest
from conftest import BINARY
from released.cluster import wait_until
from released.fleet import Fleet


def test_the_check_fails_while_a_disk_is_full(tmp_path: Path) -> None:
    if subprocess.run(["unshare", "--mount", "true"]).returncode:
        pytest.skip("a small disk needs a mount namespace")
    with Fleet(BINARY, tmp_path) as fleet:
        fleet.init("--shards=1")
        mount = "mount --mkdir -t tmpfs -o size=300M,nr_inodes=10000 tmpfs $1"
        script = f'{mount} && exec "$0" up $2 $3 --found'
        for name in fleet.machines:
            words = [BINARY, name, f"--machine={name}", f"--dir={name}/data"]
            fleet._running[name] = subprocess.Popen(
                ["unshare", "--mount", "sh", "-c", script, *words], cwd=tmp_path
            )
        fleet.wait_until_healthy()

        ballast = Path(f"/proc/{fleet._running['a'].pid}/cwd/a/ballast")
        subprocess.run(["dd", "if=/dev/zero", f"of={ballast}", "bs=1M"], capture_output=True)
        # With a little room the replica goes on serving.
        os.truncate(ballast, ballast.stat().st_size - 2**21)
        wait_until("the status tells", lambda: "Its disk is full" in fleet.run("status"))
        fleet.refusal(3, "status", "--check")
        with fleet.connect() as gateway:
            is_full = re.compile(r"^tollgate_disk_full\{.*\} 1$", re.MULTILINE).search
            wait_until("a metric tells", lambda: bool(is_full(gateway.get("/metrics").text)))

        ballast.unlink()
        fleet.wait_until_healthy()

        ballast.mkdir()
        subprocess.run(["touch", *map(str, range(10_000))], cwd=ballast, capture_output=True)
        for number in range(20):
            (ballast / str(number)).unlink()
        wait_until("so do its inodes", lambda: "Its disk is full" in fleet.run("status"))

        fleet.kill(fleet.machines[1:])
        with fleet.connect() as gateway:
            wait_until("a worse trouble", lambda: "no_leader" in gateway.get("/v1/status").text)
            wait_until("it still tells", lambda: bool(is_full(gateway.get("/metrics").text)))
