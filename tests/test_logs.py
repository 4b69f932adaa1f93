"""Output that nobody reads holds up no payment."""

import fcntl
import os
import subprocess

from conftest import BINARY
from released.fleet import Fleet

from tollgate import new_key


def test_machines_serve_although_their_output_has_been_full_from_the_start(tmp_path):
    unread, output = os.pipe()
    os.write(output, bytes(fcntl.fcntl(output, fcntl.F_GETPIPE_SZ)))
    with Fleet(BINARY, tmp_path) as fleet:
        fleet.init("--shards=1")
        for name in fleet.machines:
            flags = [f"--machine={name}", f"--dir={name}", "--found", "--log-to-stdout"]
            fleet._running[name] = subprocess.Popen(
                [BINARY, "up", *flags], cwd=tmp_path, stdout=output
            )
        fleet.wait_until_healthy()
        with fleet.client() as ledger:
            ledger.open_wallets([1])
            assert ledger.issue(key=new_key(), to=1, amount=5).status == "completed"
    os.close(unread), os.close(output)


def test_a_server_that_fails_ends_although_its_output_is_full(tmp_path) -> None:
    unread, output = os.pipe()
    os.write(output, bytes(fcntl.fcntl(output, fcntl.F_GETPIPE_SZ)))
    command = [BINARY, "server", "--cluster=missing.toml", "--machine=a", "--dir=a"]
    assert subprocess.run(command, cwd=tmp_path, stderr=output, timeout=30).returncode == 1
    os.close(unread), os.close(output)
