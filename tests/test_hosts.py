"""A cluster on hosts whose kernels are unusual."""

import subprocess
import sys

import pytest
from conftest import BINARY, PATIENCE_S

# Pays one after another, and fails at the first payment that gets no answer.
PAY = """
import subprocess, sys, tempfile
from tollgate import Client

with tempfile.TemporaryDirectory() as folder:
    command = [sys.argv[1], "dev", "--port=0", f"--dir={folder}", *sys.argv[2:]]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as dev:
        try:
            url = next(line for line in dev.stdout if line.startswith("Ready at ")).split()[-1]
            with Client(url, deadline_s=60) as ledger:
                ledger.open_wallets([100, 101])
                ledger.issue(key="funds", to=100, amount=200)
                for key in range(200):
                    ledger.transfer(key=f"k{key}", payer=100, payee=101, amount=1)
                print("paid", ledger.wallet(101).final)
        finally:
            dev.terminate()
"""


def pay_under(wrapper, *flags):
    if subprocess.run([*wrapper, "true"], capture_output=True).returncode:
        pytest.skip(f"{wrapper[0]} needs root")
    command = [*wrapper, sys.executable, "-c", PAY, BINARY, *flags]
    ran = subprocess.run(command, capture_output=True, text=True, timeout=3 * PATIENCE_S)
    assert "paid 200" in ran.stdout, ran.stderr
    return ran.stderr


def test_payments_are_answered_under_gvisor(tmp_path):
    """Bug 563."""
    runsc = ["runsc", f"--root={tmp_path}", "--network=none", "--ignore-cgroups", "do"]
    pay_under(runsc, "--shards=2", "--replicas=3", "--machines=3")
