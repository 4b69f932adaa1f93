"""What is in deploy/, held against Prometheus's own tool and the binary."""

import os
import re
import shutil
import subprocess

import httpx
from conftest import BINARY, PATIENCE_S, ROOT


def test_each_alert_fires_when_it_should_and_not_before():
    cases = ROOT / "tests/alerts.yml"
    subprocess.run(["promtool", "test", "rules", cases], check=True)
    for alert in re.findall(r"- alert: (\w+)", (ROOT / "deploy/alerts.yml").read_text()):
        assert f'alertname="{alert}"' in cases.read_text()


def test_prometheus_finds_no_fault_in_a_scrape(dev):
    scrape = httpx.get(f"{dev.url}/metrics", timeout=PATIENCE_S).raise_for_status().content
    subprocess.run(["promtool", "check", "metrics"], input=scrape, check=True)


def test_the_binary_takes_the_units_command_line(tmp_path):
    unit = (ROOT / "deploy/tollgate.service").read_text()
    arguments = re.search(r"ExecStart=\S+ (.*)", unit)[1].replace(" /", f" {tmp_path}/").split()
    env = {"TOLLGATE_MACHINE": "a"}
    ran = subprocess.run([BINARY, *arguments], env=env, capture_output=True, text=True)
    # It gets as far as looking for the cluster file. A wrong command line is exit code 2.
    assert ran.returncode == 1 and "cluster.toml" in ran.stderr, ran.stderr


def build_for_production(folder, **stand_ins):
    """Runs deploy/build with shell scripts in place of its tools, and a compiler of LLVM 99."""
    rustc = f"[ $1 = -vV ] && printf 'host: here\\nLLVM version: 99.1.2\\n' || echo {folder}"
    for name, script in {"rustc": rustc, **stand_ins}.items():
        (tool := folder / name.replace("_", "-")).write_text(f"#!/bin/sh\n{script}\n")
        tool.chmod(0o755)
    env = os.environ | {
        "PATH": f"{folder}:{os.environ['PATH']}",
        "CARGO_TARGET_DIR": str(folder / "target"),
        "RUSTFLAGS": "-Cown-flag",
        # `nproc` then gives 1, which makes the load light.
        "OMP_NUM_THREADS": "1",
        # The load must go to the script's own cluster.
        "TOLLGATE_CLUSTER": str(folder / "another.toml"),
    }
    return subprocess.run([ROOT / "deploy/build"], env=env, capture_output=True, text=True)


def test_the_production_build_refuses_another_version_of_llvm_before_it_compiles(tmp_path):
    ran = build_for_production(tmp_path, llvm_profdata="echo LLVM version 9.9.1", cargo="exit 7")
    assert ran.returncode == 1 and "llvm-profdata of LLVM 99" in ran.stderr, ran.stderr


def test_the_binary_serves_the_training_of_the_production_build(tmp_path):
    built = tmp_path / "target/here/production/tollgate"
    built.parent.mkdir(parents=True)
    built.symlink_to(BINARY)
    ran = build_for_production(
        tmp_path,
        cargo=f'echo "$CARGO_ENCODED_RUSTFLAGS" >>{tmp_path}/flags',
        llvm_profdata="echo LLVM version 99.1.0",
        # This binary writes no counts, so each process is given some as the script finds it.
        pgrep=f"""mkdir -p "${{LLVM_PROFILE_FILE%/*}}"
            for pid in $({shutil.which("pgrep")} "$@"); do
                echo $pid | tee "${{LLVM_PROFILE_FILE%/*}}/$pid"
            done""",
    )
    assert ran.returncode == 0, ran.stderr
    flags = re.findall(r"-C[\w-]+", (tmp_path / "flags").read_text())
    assert flags == ["-Cown-flag", "-Cprofile-generate", "-Cown-flag", "-Cprofile-use"]
    assert os.listdir(tmp_path / "target/production") == ["tollgate"]
