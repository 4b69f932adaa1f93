"""The Dockerfile and the Kubernetes manifest, under their linters, and run without an engine."""

import json
import os
import re
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import BINARY, PATIENCE_S, ROOT, SETTINGS
from pods import IMAGE, MANIFEST, SPEC, STATEFUL_SET, Pod, Site
from released.cluster import LAST_RELEASE, build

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
def site(tmp_path, request):
    """The pods of a cluster that was made by the guide's commands. None runs yet."""
    if subprocess.run(["unshare", "--net", "--mount", "true"]).returncode:
        pytest.skip("namespaces need root")
    init, pack = re.search(r"^(tollgate init .*)\n(mkdir .*)", GUIDE, re.M).groups()
    settings = " ".join(f"--set={setting}" for setting in SETTINGS)
    binary = build(request.param) if hasattr(request, "param") else BINARY
    script = f"{binary} {init.removeprefix('tollgate')} --shards=4 {settings}; {pack}"
    script += "; install -D -m 644 -t secret secrets/pods/*"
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

    archive = pods[1].exec("tar", "--list", "--file=/machine.tgz", container="unpack").stdout
    assert set(re.findall(r"tollgate-\d", archive)) == {pods[1].name}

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


@pytest.mark.parametrize("site", [LAST_RELEASE], indirect=True)
def test_pods_go_back_to_the_last_release_under_the_same_manifest(site: Site) -> None:
    old = build(LAST_RELEASE)
    for pod in site.pods:
        pod.binary = old
        create_and_found(pod)
    until(lambda: all(pod.is_ready() for pod in site.pods))
    pod = site.pods[0]
    for pod.binary in (BINARY, old):
        assert pod.delete() == 0
        pod.create()
        until(pod.is_ready)


def test_the_secret_of_a_hundred_pods_is_within_the_limit_of_kubernetes(tmp_path: Path) -> None:
    machines = " ".join(f"tollgate-{n}=tollgate-{n}.tollgate.ledger.svc" for n in range(100))
    (pack,) = re.findall(r"^mkdir .*", GUIDE, re.M)
    script = f"{BINARY} init {machines} --shards=1024; {pack}"
    subprocess.run(["bash", "-ec", script], cwd=tmp_path, check=True)
    assert sum(it.stat().st_size for it in (tmp_path / "secrets/pods").iterdir()) < 1 << 20


# It passes each request about a pod on to the test, and exits as that says.
KUBECTL = """#!/bin/sh
case "$*" in
  *"create secret"*) install -m 644 secrets/pods/* secret/ ;;
  *"get statefulset"*) echo 5 ;;
  *pod/*) echo "kubectl $*" >&3; read -r code; exit "$code" ;;
esac
"""


def run_with_kubectl(
    enter: list[str],
    script: str,
    folder: Path,
    is_ready: Callable[[int], bool],
    restart: Callable[[int], None],
) -> None:
    (folder / "kubectl").write_text(KUBECTL)
    (folder / "kubectl").chmod(0o755)
    (folder / "deploy").symlink_to(ROOT / "deploy")
    script = f"exec 3>&1; export PAUSE_SECONDS=0 PATH={folder}:{BINARY.parent}:$PATH; {script}"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    command = [*enter, "bash", "-c", script]
    with subprocess.Popen(command, cwd=folder, start_new_session=True, **pipes) as run:
        deadline = time.monotonic() + 20 * PATIENCE_S
        try:
            for line in run.stdout:
                assert time.monotonic() < deadline
                if asked := re.match(r"kubectl .* wait .*pod/tollgate-(\d)", line):
                    print(int(not is_ready(int(asked[1]))), file=run.stdin, flush=True)
                elif asked := re.match(r"kubectl .* delete pod/tollgate-(\d)", line):
                    restart(int(asked[1]))
                    print(0, file=run.stdin, flush=True)
        except BaseException:
            os.killpg(run.pid, signal.SIGKILL)
            raise
    assert run.returncode == 0


def test_an_update_stops_no_pod_while_another_is_down(tmp_path: Path) -> None:
    assert STATEFUL_SET["spec"]["updateStrategy"] == {"type": "OnDelete"}
    # A pod that is down returns once it has been asked after.
    down, restarted = [0, 0, 0, 1, 1], []

    def is_ready(number: int) -> bool:
        was_down, down[number] = down[number], 0
        return not was_down

    def restart(number: int) -> None:
        assert not any(down)
        down[number] = 1
        restarted.append(number)

    run_with_kubectl([], "deploy/restart-pods ledger", tmp_path, is_ready, restart)
    assert restarted == [0, 1, 2, 3, 4] and not any(down)


def test_a_container_returns_after_a_reboot_and_knows_the_public_authorities() -> None:
    assert re.findall(r"--restart (\S+)", GUIDE) == ["unless-stopped"]
    assert "ca-certificates" in (ROOT / "Dockerfile").read_text().split("\nFROM ")[-1]


def test_the_guides_rotation_keeps_the_pods_serving(site, tmp_path):
    token, pods = (tmp_path / "secrets/root.token").read_text().strip(), site.pods
    for pod in pods:
        create_and_found(pod)
    until(lambda: all(pod.is_ready() for pod in pods))
    tollgate = ["env", f"TOLLGATE_TOKEN={token}", "tollgate"]
    pods[0].exec(*tollgate, "wallet", "open", "1").check_returncode()

    script = re.search(r"^tollgate cert rotate .*?'\n```", GUIDE, re.M | re.S)[0].rstrip("`")
    restarted = []

    def restart(number: int) -> None:
        pod = pods[number]
        assert pod.delete() == 0
        pod.create()
        until(pod.is_ready)
        restarted.append(pod)
        issue = f"issue --to 1 --amount 1 --key {len(restarted)}"
        pod.exec(*tollgate, *issue.split()).check_returncode()

    run_with_kubectl(site.switch.enter, script, tmp_path, lambda it: pods[it].is_ready(), restart)
    assert restarted == 2 * pods
    in_use = pods[0].exec("cat", "/etc/tollgate/secrets/ca.pem").stdout
    assert in_use == (tmp_path / "secrets/ca.pem").read_text()
