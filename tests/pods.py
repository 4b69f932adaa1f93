"""Runs the pods of deploy/kubernetes.yml in Linux namespaces, as a kubelet would. It needs root.

Commands, variables, mounts, users and probes come from that file and the Dockerfile. This machine's
/usr stands in for the image's base, and a hosts file for the cluster's DNS.
"""

import json
import os
import re
import shlex
import signal
import subprocess
import tempfile
from contextlib import ExitStack
from itertools import chain, count
from pathlib import Path

import yaml
from conftest import BINARY, PATIENCE_S, ROOT

MANIFEST = ROOT / "deploy/kubernetes.yml"
*_, STATEFUL_SET = yaml.safe_load_all(MANIFEST.read_text())
SPEC = STATEFUL_SET["spec"]["template"]["spec"]
(CONTAINER,), INITS = SPEC["containers"], SPEC["initContainers"]
IMAGE = dict(re.findall(r"^([A-Z]+) (.*)", (ROOT / "Dockerfile").read_text(), re.M))


def children(pid: int) -> list[int]:
    return [int(it) for it in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]


def expand(word: str, env: dict[str, str]) -> str:
    return re.sub(r"\$\((\w+)\)", lambda it: env[it[1]], word)


class Namespace:
    """A network namespace, which lasts until it is closed."""

    def __init__(self):
        command = ["unshare", "--net", "sh", "-c", "ip link set lo up; echo; exec cat"]
        self.holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.holder.stdout.readline()
        self.enter = ["nsenter", f"--net=/proc/{self.holder.pid}/ns/net"]

    def ip(self, *lines):
        subprocess.run(
            [*self.enter, "ip", "-b", "-"], input="\n".join(lines), text=True, check=True
        )

    def close(self):
        if self.holder.returncode is None:
            self.holder.communicate()


class Site(ExitStack):
    """A network of pods, each on a node of its own. `secret` is their secret's folder."""

    def __init__(self, folder, secret):
        super().__init__()
        self.secret, self.hosts, self.addresses = secret, folder / "hosts", {}
        (folder / "nsswitch.conf").write_text("hosts: files\n")
        self.numbers = count(1)
        self.switch = Namespace()
        self.callback(self.switch.close)
        self.switch.ip("link add bridge0 type bridge", "link set bridge0 up")
        names = [f"tollgate-{n}" for n in range(STATEFUL_SET["spec"]["replicas"])]
        self.pods = [Pod(self, folder / name) for name in names]

    def attach(self, host):
        """Gives a name a new network namespace, at an address that has not been used before."""
        namespace, number = Namespace(), next(self.numbers)
        self.callback(namespace.close)
        self.addresses[host] = address = f"10.244.0.{number}"
        self.switch.ip(
            f"link add veth{number} type veth peer name eth0 netns {namespace.holder.pid}",
            f"link set veth{number} master bridge0 up",
        )
        namespace.ip(f"address add {address}/24 dev eth0", "link set eth0 up")
        self.hosts.write_text("".join(f"{ip} {name}\n" for name, ip in self.addresses.items()))
        return namespace


class Pod:
    def __init__(self, site, folder):
        self.site, self.folder, self.name = site, folder, folder.name
        self.host = f"{self.name}.{STATEFUL_SET['spec']['serviceName']}.ledger.svc.cluster.local"
        folder.mkdir()
        self.stdout, self.stderr = folder / "stdout", folder / "stderr"
        self.init_log = folder / "init"
        self.node_memory = Path(site.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        self.node_memory.chmod(0o1777)
        self.volumes = {"data": self.empty_volume()}
        self.process, self.binary = None, BINARY
        site.callback(self.delete, signal.SIGKILL)

    def empty_volume(self):
        volume = Path(tempfile.mkdtemp(dir=self.folder))
        os.chown(volume, 0, SPEC["securityContext"]["fsGroup"])
        volume.chmod(0o2775)
        return volume

    def create(self, *flags: str) -> None:
        self.network = self.site.attach(self.host)
        for volume in SPEC["volumes"]:
            if "hostPath" in volume:
                source = self.node_memory / Path(volume["hostPath"]["path"]).relative_to("/dev/shm")
            else:
                source = self.site.secret if "secret" in volume else self.empty_volume()
            self.volumes[volume["name"]] = source
        unpack, wait = (self._in_container(it, it["command"] + it["args"]) for it in INITS)
        subprocess.run(unpack, check=True)
        command = json.loads(IMAGE["ENTRYPOINT"]) + CONTAINER.get("args", json.loads(IMAGE["CMD"]))
        main = self._in_container(CONTAINER, [*command, *flags])
        script = f'{shlex.join(wait)} > "$0" && exec {shlex.join(main)}'
        self.init_log.write_text("")
        with self.stdout.open("a") as stdout, self.stderr.open("a") as stderr:
            command = ["sh", "-c", script, self.init_log]
            self.process = subprocess.Popen(command, stdout=stdout, stderr=stderr)

    def awaits_founding(self) -> bool:
        is_running = self.process.poll() is None
        return is_running and self._is_in_init() and "empty" in self.init_log.read_text()

    def _is_in_init(self) -> bool:
        return Path(f"/proc/{self.process.pid}/comm").read_text() == "sh\n"

    def lose_mark(self) -> None:
        (mark,) = (path for path in self.node_memory.rglob("*") if path.is_file())
        mark.unlink()

    def delete(self, how=signal.SIGTERM):
        """Signals the container's first process, and gives its exit code."""
        if not self.process:
            return None
        sandboxes = children(self.process.pid) if self._is_in_init() else [self.process.pid]
        process, self.process = self.process, None
        for pid in chain.from_iterable(map(children, sandboxes)):
            os.kill(pid, how)
        code = process.wait(SPEC["terminationGracePeriodSeconds"])
        self.network.close()
        return code

    def exec(self, *command, container=CONTAINER["name"]):
        (container,) = (it for it in (*INITS, CONTAINER) if it["name"] == container)
        command = self._in_container(container, command)
        return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)

    def is_ready(self):
        return self.exec(*CONTAINER["readinessProbe"]["exec"]["command"]).returncode == 0

    def is_live(self):
        """A kubelet dials the pod's address, and checks no certificate."""
        probe, address = CONTAINER["livenessProbe"]["httpGet"], self.site.addresses[self.host]
        url = f"{probe['scheme']}://{address}:{probe['port']}{probe['path']}"
        return self.exec("curl", "--fail", "--insecure", "--http1.1", url).returncode == 0

    def _in_container(self, container, command):
        env = dict([IMAGE["ENV"].split("=")], PATH="/usr/local/bin:/usr/bin")
        for variable in container["env"]:
            is_name = variable.get("valueFrom") == {"fieldRef": {"fieldPath": "metadata.name"}}
            env[variable["name"]] = self.name if is_name else variable["value"]
        words = [*self.network.enter, "bwrap", "--unshare-pid", "--as-pid-1", "--clearenv"]
        words += ["--proc", "/proc", "--dev", "/dev", "--dir", "/etc", "--dir", IMAGE["WORKDIR"]]
        for base in ("/usr", "/lib", "/lib64"):
            words += ["--ro-bind-try", base, base]
        words += ["--tmpfs", "/usr/local/bin", "--ro-bind", self.binary, IMAGE["COPY"].split()[-1]]
        for file in ("hosts", "nsswitch.conf"):
            words += ["--ro-bind", self.site.hosts.with_name(file), f"/etc/{file}"]
        for mount in container["volumeMounts"]:
            bind = "--ro-bind" if mount.get("readOnly") else "--bind"
            volume = self.volumes[mount["name"]]
            source = volume / mount.get("subPath", expand(mount.get("subPathExpr", ""), env))
            if not source.exists():
                source.mkdir()
                source.chmod(volume.stat().st_mode)
            words += [bind, source, mount["mountPath"]]
        for variable in env.items():
            words += ["--setenv", *variable]
        words += ["--remount-ro", "/", "--chdir", IMAGE["WORKDIR"]]
        user = SPEC["securityContext"]
        words += ["setpriv", f"--reuid={user['runAsUser']}", f"--regid={user['runAsGroup']}"]
        words += ["--clear-groups", "--no-new-privs", "--inh-caps=-all", "--bounding-set=-all"]
        return [*map(str, words), *(expand(word, env) for word in command)]
