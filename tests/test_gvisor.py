"""A cluster under gVisor, whose kernel differs from Linux in small ways."""

import subprocess
import sys

import pytest
from conftest import BINARY, PATIENCE_S, SETTINGS

# Makes 50 payments one after another, and prints what the payee has, and the cluster's logs.
PAY = """
import pathlib, subprocess, sys, tempfile
from tollgate import Client

with tempfile.TemporaryDirectory() as folder:
    command = [sys.argv[1], "dev", "--port=0", f"--dir={folder}", *sys.argv[2:]]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as dev:
        try:
            url = next(line for line in dev.stdout if line.startswith("Ready at ")).split()[-1]
            with Client(url, deadline_s=60) as ledger:
                ledger.open_wallets([100, 101])
                ledger.issue(key="funds", to=100, amount=50)
                for key in range(50):
                    ledger.transfer(key=f"k{key}", payer=100, payee=101, amount=1)
                print("paid", ledger.wallet(101).final)
        finally:
            print(*(log.read_text() for log in pathlib.Path(folder, "logs").iterdir()))
            dev.terminate()
"""


def test_payments_are_answered_under_gvisor(tmp_path):
    """Bug 563."""
    runsc = ["runsc", f"--root={tmp_path}", "--network=none", "--ignore-cgroups", "do"]
    if subprocess.run([*runsc, "true"], capture_output=True).returncode:
        pytest.skip("gVisor needs root")
    flags = ["--shards=2", "--replicas=3", "--machines=3", *(f"--set={it}" for it in SETTINGS)]
    command = [*runsc, sys.executable, "-c", PAY, BINARY, *flags]
    ran = subprocess.run(command, capture_output=True, text=True, timeout=3 * PATIENCE_S)
    assert "leading" in ran.stdout and "a frame cannot be read" not in ran.stdout
    assert "paid 50" in ran.stdout, ran.stderr
