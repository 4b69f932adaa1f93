"""Continuous backup to a real S3 server, which hangs and refuses, and a restore from it."""

import json
import os
import select
import shutil
import signal
import socket
import socketserver
import subprocess
import threading
import time
from contextlib import ExitStack, suppress

import httpx
import pytest
from conftest import BINARY, dev_cluster
from released.cluster import wait_until
from released.fleet import Fleet, paying_over_http

from tollgate import new_key

SERVICES = ["master", "volume", "filer", "s3"]


class Relay(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        address = ("127.0.0.1", self.server.s3_port)
        with suppress(OSError), socket.create_connection(address) as s3:
            while True:
                for source in select.select([self.request, s3], [], [])[0]:
                    if not (data := source.recv(1 << 16)):
                        return
                    if data.startswith(b"PUT "):
                        time.sleep(self.server.put_delay_s)
                    if self.server.has_revoked_key:
                        data = data.replace(b"Credential=tester/", b"Credential=former/")
                    (self.request if source is s3 else s3).sendall(data)


class Proxy(socketserver.ThreadingTCPServer):
    """Passes bytes to S3 and back. It can rename the user, whom S3 then refuses with no restart."""

    daemon_threads = True

    def __init__(self, s3_port: int) -> None:
        super().__init__(("127.0.0.1", 0), Relay)
        self.s3_port, self.has_revoked_key, self.put_delay_s = s3_port, False, 0
        threading.Thread(target=self.serve_forever, daemon=True).start()


class Seaweed:
    """SeaweedFS on loopback, with the bucket `ledger` and one user."""

    def __init__(self, folder):
        self.folder, self.process = folder, None
        folder.mkdir()
        with ExitStack() as stack:
            names = [f"{it}.port{kind}" for it in SERVICES for kind in ["", ".grpc"]]
            free = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in names]
            self.ports = {name: it.getsockname()[1] for name, it in zip(names, free, strict=True)}
        self.proxy = Proxy(self.ports["s3.port"])
        self.url = f"s3://ledger/prod?endpoint=http://127.0.0.1:{self.proxy.server_address[1]}"

    def address(self, service):
        return f"http://127.0.0.1:{self.ports[f'{service}.port']}"

    def start(self):
        credentials = [{"accessKey": "tester", "secretKey": "right"}]
        user = {"name": "tester", "credentials": credentials, "actions": ["Read", "Write", "List"]}
        (self.folder / "users.json").write_text(json.dumps({"identities": [user]}))
        flags = [f"-{name}={port}" for name, port in self.ports.items()]
        flags += ["-ip=127.0.0.1", "-dir=.", "-master.telemetry=false", "-volume.minFreeSpace=0"]
        flags += [
            "-s3",
            "-s3.config=users.json",
            "-s3.port.iceberg=0",
            "-master.electionTimeout=1s",
        ]
        flags += ["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock", "-volume.max=32"]
        # It would take credentials from the environment too.
        env = {"PATH": os.environ["PATH"], "HOME": str(self.folder)}
        with (self.folder / "weed.log").open("w") as log:
            self.process = subprocess.Popen(
                ["weed", "server", *flags], cwd=self.folder, env=env, stdout=log, stderr=log
            )

        def has_bucket():
            with suppress(httpx.TransportError), httpx.Client(trust_env=False) as http:
                http.get(self.address("s3"))
                folder = f"{self.address('filer')}/buckets/ledger"
                return http.put(f"{folder}/first", content=b"x").is_success

        wait_until("SeaweedFS serves", has_bucket)


@pytest.fixture
def s3(tmp_path, monkeypatch):
    for name in [it for it in os.environ if it.startswith("AWS_")]:
        monkeypatch.delenv(name)
    for name, value in {"AWS_ACCESS_KEY_ID": "tester", "AWS_SECRET_ACCESS_KEY": "right"}.items():
        monkeypatch.setenv(name, value)
    monkeypatch.setenv("no_proxy", "*")
    server = Seaweed(tmp_path / "seaweed")
    try:
        server.start()
        yield server
    finally:
        server.proxy.shutdown()
        server.proxy.server_close()
        if server.process:
            server.process.kill()
            server.process.wait()


def await_status(fleet, code, text):
    def says():
        done = fleet._try("store", "status")
        return done.returncode == code and text in done.stdout

    wait_until(f"the store's status says {text}", says)


def lose_every_disk(fleet):
    fleet.power_off()
    for name in ["secrets", *fleet.machines]:
        shutil.rmtree(fleet.folder / name)
    (fleet.folder / "cluster.toml").unlink()


def test_a_store_that_hangs_or_refuses_loses_nothing_and_a_cluster_is_restored_from_it(
    s3, tmp_path, monkeypatch
):
    key = "--store-key=store.key"
    with Fleet(BINARY, tmp_path) as fleet:
        fleet.init("--shards=3", "--set=snapshot_bytes=20000", f"--store={s3.url}", key)
        with monkeypatch.context() as mistaken:
            mistaken.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
            fleet.up("--found")
        fleet.wait_until_healthy()
        await_status(fleet, 3, "refuses the credentials")
        fleet.bench(2)
        fleet.restart(*fleet.machines)
        with paying_over_http(fleet):
            await_status(fleet, 0, "current")
            s3.process.send_signal(signal.SIGSTOP)
            await_status(fleet, 3, "no answer in")
            fleet.bench(2)
            s3.process.send_signal(signal.SIGCONT)
            await_status(fleet, 0, "current")
            s3.proxy.has_revoked_key = True
            await_status(fleet, 3, "refuses the credentials")
            fleet.bench(2)
            s3.proxy.has_revoked_key = False
            await_status(fleet, 0, "current")
        with fleet.client() as ledger:
            ledger.open_wallets([1, 2])
            ledger.issue(key=new_key(), to=1, amount=50)
            last = {"key": new_key(), "payer": 1, "payee": 2, "amount": 20, "tier": "safe"}
            ledger.transfer(**last)
        fleet.run("export", "before")
        time.sleep(5)
        await_status(fleet, 0, "current")
        lose_every_disk(fleet)

        # The new cluster ships to the same store, which then has two.
        fleet.init(f"--restore={s3.url}", f"--store={s3.url}", key)
        for name in fleet.machines:
            fleet.run("restore", s3.url, key, f"--machine={name}", f"--dir={name}")
        fleet.up()
        fleet.wait_until_healthy()
        await_status(fleet, 0, "current")
        assert fleet.report("recover", s3.url, key)["refused"] == []
        fleet.run("set", "--reset", "recovering")
        with fleet.client() as ledger:
            assert ledger.transfer(**last).status == "completed"
        fleet.run("export", "after")
        for name in ["balances.csv", "history.csv"]:
            after, before = ((tmp_path / it / name).read_text() for it in ["after", "before"])
            assert after == before

        fetch = ["store", "fetch", s3.url, "fetched", key]
        assert "several clusters" in fleet.refusal(1, *fetch)
        assert fleet.report(*fetch, f"--of={fleet.file['id']}")["balanced"]
        assert "--store-key" in fleet.refusal(1, "store", "attach", s3.url)
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
        assert "refuses the credentials" in fleet.refusal(1, *fetch)


def test_a_doubling_leaves_no_gap_in_a_store_that_writes_slowly(s3):
    """Bug 511."""
    s3.proxy.put_delay_s = 0.4
    with dev_cluster("--shards=2", "--replicas=3", "--machines=3", f"--store={s3.url}") as dev:
        status = [BINARY, "store", "status", f"--url={dev.url}"]
        is_current = lambda: subprocess.run(status, capture_output=True).returncode == 0  # noqa: E731
        wait_until("the store is current", is_current)
        for shards in (4, 8):
            for shard in (0, 1, 0, 1):
                dev.wallet(shard, funds=1)
            dev.run(BINARY, "reshard", f"--shards={shards}")
            wait_until("the store is current", is_current)
        assert not [it for it in dev.dir.rglob("server-*.log") if "has a gap" in it.read_text()]
