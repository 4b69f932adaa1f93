"""Runs a cluster of any release from a folder, with the commands that an operator would use."""

import os
import socket
import ssl
import subprocess
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any, Self

import httpx
import tomllib

# How long anything may take. Only a failing test waits this long.
PATIENCE_S = 90
# The one that can run beside this program.
LAST_RELEASE = "fc1cbfc0"


def build(commit: str) -> Path:
    """Gives the binary of the release at this commit."""
    return Path(
        subprocess.check_output([Path(__file__).with_name("build"), commit], text=True).strip()
    )


def wait_until(what: str, holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.2)


class Cluster:
    """A folder from `tollgate dev`, or from `init` with a subfolder for each machine."""

    def __init__(self, binary: Path, folder: Path) -> None:
        self.binary, self.folder = binary, folder
        self._running: dict[str, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.power_off()

    @property
    def file(self) -> dict[str, Any]:
        return tomllib.loads((self.folder / "cluster.toml").read_text())

    @property
    def machines(self) -> list[str]:
        return [machine["name"] for machine in self.file["machines"]]

    def run(self, *arguments: str | Path) -> str:
        """Runs a command against this cluster, and gives what it printed."""
        done = self._try(*arguments)
        assert done.returncode == 0, f"{arguments}: {done.stdout}{done.stderr}"
        return done.stdout

    def refusal(self, code: int, *arguments: str) -> str:
        """What a command says, which must exit with this code."""
        done = self._try(*arguments, timeout_s=PATIENCE_S)
        assert done.returncode == code, f"{arguments}: {done.stdout}{done.stderr}"
        return done.stdout + done.stderr

    def kill_command(self, arguments: list[str], once: Callable[[], object]) -> None:
        """Starts a command against this cluster, and kills it as soon as `once` holds."""
        command, quiet = [str(self.binary), *arguments], subprocess.DEVNULL
        with subprocess.Popen(command, cwd=self.folder, env=self._env(), stdout=quiet) as running:
            try:
                wait_until(f"{arguments} has begun", once)
            finally:
                running.kill()

    def connect(self, token: str | None = None) -> httpx.Client:
        """A client of the gateway on the machine of replica 0.0."""
        machine = self._machine(self.file["shards"][0]["seats"][0]["machine"])
        return httpx.Client(
            base_url=f"https://{machine['host']}:{machine['gateway_port']}",
            verify=ssl.create_default_context(cafile=self.folder / "secrets/ca.pem"),
            headers={"Authorization": f"Bearer {token or self._root_token()}"},
            timeout=PATIENCE_S,
            trust_env=False,
        )

    def up(self, *flags: str) -> None:
        for name in self.machines:
            self._spawn(name, "up", f"--machine={name}", f"--dir={name}", *flags)

    def dev(self, *flags: str) -> None:
        self._spawn("dev", "dev", "--dir=.", "--port=0", "--secure", *flags)

    def trust_disks(self) -> None:
        """Does what docs/operations.md asks for after all folders have been copied."""

        def have_all_heard() -> bool:
            for folder in ["."] if self.file["dev"] else self.machines:
                self._try("trust-disk", f"--dir={folder}", "--yes")
            return self._is_healthy()

        wait_until(f"the copies in {self.folder} serve", have_all_heard)

    def wait_until_healthy(self) -> None:
        if "dev" in self._running:
            log = self.folder / "dev.log"
            wait_until(f"{log} says that it is ready", lambda: "Ready at " in log.read_text())
        wait_until(f"the cluster in {self.folder} is healthy", self._is_healthy)

    def change_settings(self, **settings: float) -> None:
        """Edits the cluster file, for the next start."""
        path, revision = self.folder / "cluster.toml", self.file["revision"]
        lines = [
            line for line in path.read_text().splitlines() if line.split(" = ")[0] not in settings
        ]
        lines[lines.index(f"revision = {revision}")] = f"revision = {revision + 1}"
        start = lines.index("[settings]") + 1
        lines[start:start] = [f"{name} = {value}" for name, value in settings.items()]
        path.write_text("\n".join(lines) + "\n")

    def stop(self) -> None:
        for process in self._running.values():
            process.terminate()
        while self._running:
            self._running.popitem()[1].wait()

    def kill(self, machines: Iterable[str] | None = None) -> None:
        """Crashes these machines' processes, or all."""
        names = list(self._running if machines is None else machines)
        for name in names:
            self._running[name].kill()
        for name in names:
            self._running.pop(name).wait()
        if names:
            seats = [seat for shard in self.file["shards"] for seat in shard["seats"]]
            dead = [seat for seat in seats if machines is None or seat["machine"] in names]
            wait_until("the replicas have died", lambda: not any(map(self._is_listening, dead)))

    def power_off(self) -> None:
        """Crashes all processes, and removes their marks as a reboot does."""
        self.kill()
        for mark in Path("/dev/shm").glob("tollgate-*.mark"):
            with suppress(FileNotFoundError, IsADirectoryError, PermissionError):
                if self.file["id"].encode() in mark.read_bytes():
                    mark.unlink()

    def _machine(self, name: str) -> Any:
        return next(machine for machine in self.file["machines"] if machine["name"] == name)

    def _is_listening(self, seat: dict[str, Any]) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex((self._machine(seat["machine"])["host"], seat["port"])) == 0

    def _root_token(self) -> str:
        return (self.folder / "secrets/root.token").read_text().strip()

    def _spawn(self, name: str, *arguments: str) -> None:
        with (self.folder / f"{name}.log").open("w") as out:
            self._running[name] = subprocess.Popen(
                [self.binary, *arguments], cwd=self.folder, stdout=out, stderr=out
            )

    def _is_healthy(self) -> bool:
        return self._try("status", "--check").returncode == 0

    def _env(self) -> dict[str, str]:
        environment = dict(os.environ)
        if (self.folder / "secrets").exists():
            environment |= {"TOLLGATE_CLUSTER": "cluster.toml", "TOLLGATE_CA": "secrets/ca.pem"}
            environment["TOLLGATE_TOKEN"] = self._root_token()
        return environment

    def _try(
        self, *arguments: str | Path, timeout_s: float | None = None
    ) -> subprocess.CompletedProcess[str]:
        command = [self.binary, *arguments]
        return subprocess.run(
            command,
            cwd=self.folder,
            env=self._env(),
            capture_output=True,
            text=True,
            check=False,
            timeout=timeout_s,
        )
