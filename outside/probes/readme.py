"""The commands of the README, on the dev cluster that it starts."""

import json
import os
import re
import signal
import subprocess
import urllib.error
import urllib.request

from testbed.cluster import Process

from .caller import REPOSITORY, alone, until


def status_of(path, **headers):
    try:
        return urllib.request.urlopen(urllib.request.Request(f"http://127.0.0.1:7400{path}", headers=headers)).status
    except urllib.error.HTTPError as error:
        return error.code


# A namespace makes sure that the README's port is free.
@alone("D72 F18 D69", may_cut=True, replicas=1)
def the_readme_works_as_shown(it):
    cluster, folder = it.cluster, it.cluster.folder
    os.chdir(folder)
    (folder / "target/release").mkdir(parents=True)
    (folder / "target/release/tollgate").symlink_to(cluster.binary)
    path = f"{folder}/target/release:{os.environ['PATH']}"

    def shell(command):
        done = subprocess.run(["bash", "-c", command], env={"PATH": path}, capture_output=True, text=True)
        return done.stdout.strip()

    def start():
        dev.start()
        until(lambda: '"healthy":true' in shell("tollgate status --json"), "the dev cluster came up")
        until(lambda: re.search(r"issued +40\d00", shell("tollgate audit")), "it was funded")

    words = [cluster.binary, "dev"]
    cluster.processes.append(dev := Process("dev", words, cluster.file["machines"][0], [], folder / "dev.log"))
    start()
    for block in re.findall(r"```console\n(.*?)```", (REPOSITORY / "README.md").read_text(), re.S):
        for step in re.split(r"(?m)^\$ ", block.replace("\\\n", ""))[1:]:
            command, _, shown = step.partition("\n")
            said = shell(command)
            assert re.fullmatch(".*".join(map(re.escape, shown.strip().split("…"))), said), f"{command}\n{said}"
    assert status_of("/v1/status") == 200
    assert status_of("/v1/status", Origin="http://example.com") == status_of("/v1/status", Host="example.com") == 403
    listening = [line.split()[3] for line in shell("ss --listening --tcp --numeric --no-header").splitlines()]
    assert all(address.startswith("127.") for address in listening), listening
    dev.signal(signal.SIGINT)
    assert dev.child.wait(30) == 0 and not shell("tollgate status")
    dev.kill()
    start()
    assert json.loads(shell("tollgate wallet show 3 --json"))["final"] == 125
