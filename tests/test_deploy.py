"""What is in deploy/, held against Prometheus's own tool and the binary."""

import re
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
