"""Which cluster a command goes to."""

import os
import subprocess

import pytest
from conftest import BINARY, dev_cluster


@pytest.fixture(scope="module")
def clusters():
    shape = ("--shards=1", "--replicas=1")
    with dev_cluster(*shape) as named, dev_cluster(*shape) as other:
        yield named, other


def run(*words, **variables):
    env = os.environ | {f"TOLLGATE_{name}": str(value) for name, value in variables.items()}
    return subprocess.run([BINARY, *map(str, words)], env=env, capture_output=True, text=True)


def test_a_flag_overrides_both_variables(clusters):
    named, other = clusters
    environment = {"URL": other.url, "CLUSTER": other.dir / "cluster.toml"}
    for wallet, flag in [(1, f"--url={named.url}"), (3, f"--cluster={named.dir}/cluster.toml")]:
        assert run("wallet", flag, "open", wallet, **environment).returncode == 0
        assert run("wallet", "open", wallet + 1, flag, **environment).returncode == 0
        issue = run("issue", "--key=k", "--amount=5", "--to", wallet, flag, **environment)
        assert issue.returncode == 0, issue.stderr
    assert other.client().wallets([1, 2, 3, 4]) == [None] * 4
    assert [it.final for it in named.client().wallets([1, 2, 3, 4])] == [5, 0, 5, 0]


def test_both_flags_together_are_refused(clusters):
    named, other = clusters
    ran = run("wallet", "--url", named.url, "open", 9, "--cluster", other.dir / "cluster.toml")
    assert (ran.returncode, "only one" in ran.stderr) == (2, True)


def test_a_fault_goes_to_the_cluster_of_the_file(clusters):
    _, other = clusters
    with dev_cluster("--shards=2", "--replicas=1") as larger:
        ran = run(
            "fault", "heal", "--shard=1", "--cluster", larger.dir / "cluster.toml", URL=other.url
        )
    assert ran.returncode == 0, ran.stderr
