"""Founds a cluster as an operator would, then runs each process itself, to be able to stop it."""

import asyncio
import ctypes
import errno
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import time
import tomllib

from . import disks
from .network import Network

FOUNDING_LIMIT_S = 120
PR_SET_PDEATHSIG = 1
LIBC = ctypes.CDLL(None)


class Process:
    def __init__(self, name, command, machine, ports, log, folder=None):
        self.name, self.command, self.log = name, command, log
        self.machine, self.host, self.ports = machine["name"], machine["host"], ports
        self.folder = folder
        self.group = self.child = None
        self.damaged = False
        self.environment = dict(os.environ)

    def start(self):
        if self.child:
            return self.signal(signal.SIGCONT)
        with open(self.log, "a") as log:
            options = {"env": self.environment, "group": self.group, "preexec_fn": _die_with_parent}
            self.child = subprocess.Popen(self.command, stdout=log, stderr=log, **options)

    def signal(self, number):
        if self.child:
            self.child.send_signal(number)

    def pause(self):
        self.signal(signal.SIGSTOP)

    def kill(self):
        self.signal(signal.SIGKILL)
        if child := self.child:
            self.child = None
            child.wait()

    async def drain(self):
        child, self.child = self.child, None
        child.terminate()
        await asyncio.to_thread(child.wait)


class Cluster:
    """`shards` has each shard's servers by seat. With `shared`, a server is in several of those lists."""

    def __init__(self, binary, folder, shards, replicas, settings, may_cut, shared=False, machine_count=None, homes=()):
        self.binary, self.folder, self.shared = binary, folder, shared
        # Addresses of its own keep it from other runs, where there is no namespace to do so.
        net, self.claim = _claim_net()
        # Shared servers make two groups, so that some shards go on while others have no majority.
        machines = [f"m{n}={net}.{n + 1}:17400" for n in range(machine_count or replicas * (2 if shared else 1))]
        options = [f"--replicas={replicas}", "--base-port=17401", f"--out={folder}"]
        options += [f"--set={setting}" for setting in settings]
        if homes:
            machines = [f"{machine}@{homes[n % len(homes)]}" for n, machine in enumerate(machines)]
            options.append(f"--homes={','.join(homes)}")
        self.layout = [] if shared else ["--process-per-replica"]
        self.init_options = [*options, *machines]
        self._init(f"--shards={shards}")
        self.gateways = [self._gateway(machine) for machine in self.file["machines"]]
        if shared:
            servers = {machine["name"]: self._server(machine) for machine in self.file["machines"]}
            self.shards = [[servers[seat["machine"]] for seat in shard["seats"]] for shard in self.file["shards"]]
        else:
            self.shards = [[self._replica(shard, seat) for seat in range(replicas)] for shard in range(shards)]
        self.servers = list(dict.fromkeys(sum(self.shards, [])))
        self.processes = self.servers + self.gateways
        self.urls = [f"https://{gateway.host}:{gateway.ports[0]}" for gateway in self.gateways]
        for group, process in enumerate(self.processes, 20_000):
            process.group = group if may_cut else None
        self.network = Network(self.processes) if may_cut else None

    def read_file(self):
        self.file = tomllib.loads((self.folder / "cluster.toml").read_text())

    def found_with_retention(self, seconds):
        """Only a dev cluster may have a retention of less than a day. `up` runs none, so this does without it.

        With 0, the cluster has no retention yet.
        """
        path = self.folder / "cluster.toml"
        text = path.read_text().replace("dev = false", "dev = true")
        retention = f"retention_hours = {seconds / 3600}\n" if seconds else ""
        path.write_text(text.replace("[settings]\n", f"[settings]\n{retention}"))
        for machine in self.file["machines"]:
            self._on_machine(machine["name"], self.folder / machine["name"], "format")
        # A dev cluster keeps the shared servers of all its machines side by side in one folder.
        for server in self.servers if self.shared else []:
            every = server.folder.rename(server.folder.with_name("every"))
            (every / server.machine).rename(server.folder)
            shutil.rmtree(every)
        # Its gateways would all show the first machine's certificate, which callers refuse at any other address.
        for gateway in self.gateways:
            gateway.command.append(f"--gateway-cert={self.folder}/secrets/machines/{gateway.machine}/gateway.pem")

    def found(self):
        supervisors = [self._up(machine, "--found") for machine in self.file["machines"]]
        for supervisor in supervisors:
            supervisor.start()
        deadline = time.monotonic() + FOUNDING_LIMIT_S
        while self.operate("status", "--check").returncode:
            if time.monotonic() > deadline:
                raise TimeoutError(f"the cluster did not come up; its logs are in {self.folder}")
            time.sleep(0.2)
        for supervisor in supervisors:
            supervisor.signal(signal.SIGTERM)
        for supervisor in supervisors:
            supervisor.child.wait()

    def format(self, server):
        """Gives a server whose folder is missing the one that `up --found` would make on an empty machine."""
        blank = self.folder / "blank"
        self._on_machine(server.machine, blank, "format")
        (blank / server.folder.relative_to(self.folder / server.machine)).rename(server.folder)
        shutil.rmtree(blank)

    def restore(self, backup, *options, is_split=False):
        """Makes a new cluster at the same addresses. The old one must be stopped.

        With `is_split`, each machine is given only the manifest and the files of its own shards.
        """
        names = [machine["name"] for machine in self.file["machines"]]
        for name in ["secrets", *names]:
            shutil.rmtree(self.folder / name, ignore_errors=True)
        (self.folder / "cluster.toml").unlink()
        self._init(f"--restore={backup}", *options)
        for name in names:
            part = self._part_of(backup, name) if is_split else backup
            self._on_machine(name, self.folder / name, "restore", part, *options)

    def end_recovery(self) -> None:
        """Lets a restored cluster reject transfers again, as soon as all its shards have leaders."""
        deadline = time.monotonic() + 60
        while (done := self.operate("set", "--reset", "recovering")).returncode:
            assert time.monotonic() < deadline, done.stderr
            time.sleep(0.2)

    def override(self, shard, seat):
        """Builds before the mark took the command over the network, and they are worth checking too."""
        is_local = "--dir" in self.operate("trust-disk", "--help").stdout
        place = [f"--dir={self.shards[shard][seat].folder}"] if is_local else []
        return self.operate("trust-disk", f"{shard}.{seat}", "--yes", *place)

    def address(self, shard, seat):
        return self.shards[shard][seat].host, self.file["shards"][shard]["seats"][seat]["port"]

    def operate(self, *arguments, token=None):
        return subprocess.run([self.binary, *arguments], env=self.environment(token), capture_output=True, text=True)

    def environment(self, token=None):
        connection = {"TOLLGATE_CLUSTER": self.folder / "cluster.toml", "TOLLGATE_CA": self.ca}
        return {**os.environ, **connection, "TOLLGATE_TOKEN": token or self.token}

    def apart_from(self, shard):
        """The shards that share no server with this one."""
        return [other for other, servers in enumerate(self.shards) if set(servers).isdisjoint(self.shards[shard])]

    def heal(self):
        if self.network:
            self.network.heal()
        for process in self.processes:
            process.start()

    def stop(self):
        for process in self.processes:
            process.kill()

    def power_off(self):
        self.stop()
        for log in self.folder.glob("**/*.log"):
            disks.remove_marks(log)

    async def supervise(self, record):
        """Restarts what stops by itself, as `tollgate up` would, and writes that down."""
        while True:
            await asyncio.sleep(0.2)
            for process in self.processes:
                if process.child and (code := process.child.poll()) is not None:
                    words = process.log.read_text(errors="replace").splitlines()[-3:]
                    record.write("exit", process=process.name, code=code, damaged=process.damaged, words=words)
                    process.child = None
                    process.start()

    def _part_of(self, backup, name):
        part = shutil.copytree(backup, self.folder / f"backup-for-{name}")
        for path in part.glob("*[0-9]*"):
            if all(
                seat["machine"] != name for seat in self.file["shards"][int(re.search(r"\d+", path.name)[0])]["seats"]
            ):
                path.unlink()
        return part

    def _init(self, *options):
        subprocess.run([self.binary, "init", *options, *self.init_options], check=True, stdout=subprocess.DEVNULL)
        self.read_file()
        self.ca, self.token = self.folder / "secrets/ca.pem", (self.folder / "secrets/root.token").read_text().strip()

    def _on_machine(self, name, folder, *arguments):
        place = [f"--cluster={self.folder}/cluster.toml", f"--machine={name}", f"--dir={folder}", *self.layout]
        subprocess.run([self.binary, *arguments, *place], check=True, stdout=subprocess.DEVNULL)

    def _command(self, *arguments):
        return [self.binary, *arguments, f"--cluster={self.folder}/cluster.toml", f"--secrets={self.folder}/secrets"]

    def _up(self, machine, *options):
        name = machine["name"]
        command = self._command("up", *options, *self.layout, f"--machine={name}", f"--dir={self.folder / name}")
        return Process(name, command, machine, [], self.folder / f"up-{name}.log")

    def _gateway(self, machine):
        name, command = f"gateway-{machine['name']}", self._command("gateway", f"--machine={machine['name']}")
        return Process(name, command, machine, [machine["gateway_port"]], self.folder / f"{name}.log")

    def _server(self, machine):
        name, folder = f"server-{machine['name']}", self.folder / machine["name"] / "server"
        seats = [seat for shard in self.file["shards"] for seat in shard["seats"]]
        ports = [seat["port"] for seat in seats if seat["machine"] == machine["name"]]
        command = self._command("server", f"--machine={machine['name']}", f"--dir={folder}")
        return Process(name, command, machine, ports, self.folder / f"{name}.log", folder)

    def _replica(self, shard, seat):
        place = self.file["shards"][shard]["seats"][seat]
        machine = next(machine for machine in self.file["machines"] if machine["name"] == place["machine"])
        name, folder = f"replica-{shard}.{seat}", self.folder / machine["name"] / "replicas" / f"{shard}.{seat}"
        command = self._command("replica", f"--shard={shard}", f"--seat={seat}", f"--dir={folder}")
        return Process(name, command, machine, [place["port"]], self.folder / f"{name}.log", folder)


def _claim_net():
    """Returns a net on the loopback, and a socket that keeps other clusters from it for as long as it is open."""
    claim, rng = socket.socket(socket.AF_UNIX), random.SystemRandom()
    while True:
        net = f"127.{rng.randint(1, 254)}.{rng.randrange(256)}"
        try:
            claim.bind(f"\0tollgate-outside-{net}")
            return net, claim
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise


def _die_with_parent():
    LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
