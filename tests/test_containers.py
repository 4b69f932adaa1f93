"""The Dockerfile and the Kubernetes manifest, under their linters, and run without an engine."""

import json
import re
import signal
import subprocess
import time

import pytest
from conftest import BINARY, PATIENCE_S, ROOT, SETTINGS
from pods import IMAGE, MANIFEST, SPEC, Pod, Site

GUIDE = (ROOT / "docs/containers.md").read_text()


def until(condition):
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.2)


def create_and_found(pod: Pod) -> None:
    pod.create()
    until(pod.awaits_founding)
    container, command = re.findall(r"--container (\S+) -- (tollgate found .*)", GUIDE)[0]
    ran = pod.exec(*command.split(), container=container)
    assert ran.returncode == 0, ran


def test_the_linters_find_no_fault():
    subprocess.run(["hadolint", ROOT / "Dockerfile"], check=True)
    subprocess.run(["kubernetes-validate", "--strict", MANIFEST], check=True)
    assert IMAGE["USER"] == "{runAsUser}:{runAsGroup}".format(**SPEC["securityContext"])


@pytest.fixture
def site(tmp_path):
    """The pods of a cluster that was made by the guide's commands. None runs yet."""
    if subprocess.run(["unshare", "--net", "--mount", "true"]).returncode:
        pytest.skip("namespaces need root")
    init, pack = re.search(r"^(tollgate init .*)\n(tar .*)", GUIDE, re.M).groups()
    settings = " ".join(f"--set={setting}" for setting in SETTINGS)
    script = f"{BINARY.parent}/{init} --shards=4 {settings}; {pack}"
    script += "; install -D -m 644 machines.tar secret/machines.tar"
    subprocess.run(["bash", "-ec", script], cwd=tmp_path, check=True)
    with Site(tmp_path, tmp_path / "secret") as site:
        yield site
        for pod in site.pods:
            print(pod.name, *(log.read_text() for log in (pod.stdout, pod.stderr) if log.exists()))


def test_pods_keep_the_money_through_an_update_a_lost_volume_and_a_power_cut(site, tmp_path):
    token, pods = (tmp_path / "secrets/root.token").read_text().strip(), site.pods
    keys = []

    def tollgate(line):
        ran = pods[0].exec("env", f"TOLLGATE_TOKEN={token}", "tollgate", *line.split(), "--json")
        assert ran.returncode == 0, ran
        return json.loads(ran.stdout.splitlines()[-1])

    def pay(running=pods):
        """Once the pods are ready, pays through each one's gateway, and resends all old keys."""
        until(lambda: all(pod.is_ready() and pod.is_live() for pod in running))
        keys.extend([f"{len(keys)}-{pod.name}" for pod in running])
        curl = ["curl", "--fail", "--retry", "10", "--cacert", "/etc/tollgate/secrets/ca.pem"]
        for number, key in enumerate(keys):
            url = f"https://{running[number % len(running)].host}:7400/v1/transfers"
            body = json.dumps({"key": key, "from": 1, "to": 2, "amount": 1})
            ran = pods[0].exec(*curl, "--oauth2-bearer", token, "--data", body, url)
            assert '"status":"completed"' in ran.stdout, ran
        assert tollgate("wallet show 2")["final"] == len(keys)

    for pod in pods[:-1]:
        create_and_found(pod)
    until(pods[0].is_live)
    assert not pods[0].is_ready()
    create_and_found(pods[-1])
    until(lambda: all(pod.is_ready() for pod in pods))
    tollgate("wallet open 1 2")
    tollgate("issue --to 1 --amount 1000 --key in")
    pay()
    assert pods[1].exec("ls", "/etc/tollgate/secrets/machines").stdout.split() == [pods[1].name]

    for pod in reversed(pods):
        assert pod.delete() == 0
        pod.create()
        until(pod.is_ready)
    pay()

    # Three of five can go on after a restart only if the new pod finds the old one's mark.
    for pod in pods[2:]:
        pod.delete(signal.SIGKILL)
    pods[2].create()
    pay(pods[:3])

    pods[3].volumes["data"] = pods[3].empty_volume()
    for pod in pods[3:]:
        pod.create()
    pay()

    for pod in pods:
        pod.delete(signal.SIGKILL)
    for pod in pods:
        pod.lose_mark()
        pod.create()
    pay()
    assert tollgate("audit")["final"] == 1000

    for pod in pods:
        assert pod.delete() == 0
        lines = [json.loads(line) for line in pod.stdout.read_text().splitlines()]
        sources = {line["target"].split("::")[0] for line in lines}
        assert sources >= {"tollgate", "tollgate_server", "tollgate_gateway"}
        assert not pod.stderr.read_text() and not any((pod.volumes["data"] / "logs").iterdir())

    for pod in pods:
        pod.volumes["data"] = pod.empty_volume()
        pod.lose_mark()
        pod.create()
    until(lambda: all(pod.awaits_founding() for pod in pods))
    time.sleep(4)
    assert all(pod.awaits_founding() and not any(pod.volumes["data"].iterdir()) for pod in pods)


# The test restarts the pods when this says so, and then lets it go on.
KUBECTL = """#!/bin/sh
case "$*" in
  *"create secret"*) install -m 644 machines.tar secret/ ;;
  *"rollout restart"*) echo restart ;;
  *"rollout status"*) read -r _ ;;
esac
"""


def test_the_guides_rotation_keeps_the_pods_serving(site, tmp_path):
    token, pods = (tmp_path / "secrets/root.token").read_text().strip(), site.pods
    for pod in pods:
        create_and_found(pod)
    until(lambda: all(pod.is_ready() for pod in pods))
    tollgate = ["env", f"TOLLGATE_TOKEN={token}", "tollgate"]
    pods[0].exec(*tollgate, "wallet", "open", "1").check_returncode()

    (tmp_path / "kubectl").write_text(KUBECTL)
    (tmp_path / "kubectl").chmod(0o755)
    script = re.search(r"^tollgate cert rotate .*?'\n```", GUIDE, re.M | re.S)[0].rstrip("`")
    command = ["bash", "-c", f"PATH={tmp_path}:{BINARY.parent}:$PATH; {script}"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    restarts = 0
    with subprocess.Popen(site.switch.enter + command, cwd=tmp_path, **pipes) as rotation:
        for _ in filter("restart\n".__eq__, rotation.stdout):
            for pod in reversed(pods):
                assert pod.delete() == 0
                pod.create()
                until(pod.is_ready)
                restarts += 1
                issue = f"issue --to 1 --amount 1 --key {restarts}"
                pod.exec(*tollgate, *issue.split()).check_returncode()
            print(file=rotation.stdin, flush=True)
    assert (rotation.returncode, restarts) == (0, 2 * len(pods))
    in_use = pods[0].exec("cat", "/etc/tollgate/secrets/ca.pem").stdout
    assert in_use == (tmp_path / "secrets/ca.pem").read_text()
