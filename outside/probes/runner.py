"""Runs one probe on a cluster of its own."""

import os
import shutil
import subprocess
import tempfile
import traceback
from pathlib import Path

from testbed.cluster import LIBC, Cluster
from testbed.moves import SupervisedCluster

# The longest probe starts first.
from . import stores  # noqa: F401
from . import (  # noqa: F401
    access, assets, backups, banking, boots, certificates, client, disks, growth, histories, holds, inputs, limits,
    losses, machines, overload, payments, payrolls, readme, regions, releases, restraints, retention, statements,
    strays, tokens, webhooks,
)  # fmt: skip
from .caller import LONE_PROBES, Caller

CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000


def enter_namespaces():
    """Returns whether this process now has mounts and a network of its own."""
    if not (shutil.which("nft") and shutil.which("ip")) or LIBC.unshare(CLONE_NEWNS | CLONE_NEWNET):
        return False
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    return True


def judge(test, caller, open_bug):
    try:
        test(caller)
    except AssertionError as error:
        if open_bug and open_bug[1] in str(error):
            return f"bug {open_bug[0]}"
        raise
    assert not open_bug, f"it was expected to fail, for bug {open_bug[0]}"
    return "held"


def run_alone(options, name):
    """Returns whether it saw no breach."""
    rows, setup, test = LONE_PROBES[name]
    needs_root = setup.may_cut or setup.small_disks
    if (setup.needs_httpx and not client.httpx) or (needs_root and not enter_namespaces()):
        print(f"NOT RUN {name}: it needs {'root, ip and nft' if needs_root else 'httpx'}", flush=True)
        return True
    if setup.needs_other_release and not options.other_release:
        print(f"NOT RUN {name}: it needs --other-release", flush=True)
        return True
    os.environ |= setup.environment
    folder, kind = Path(tempfile.mkdtemp(prefix="tollgate-probe-")), SupervisedCluster if setup.machines else Cluster
    is_shared = options.shared if setup.is_shared is None else setup.is_shared
    machine_count = setup.shards * setup.replicas if setup.is_apart and is_shared else setup.machines
    shape = (setup.shards, setup.replicas, setup.settings, setup.may_cut, is_shared, machine_count, setup.homes)
    cluster = kind(options.binary.resolve(), folder, *shape)
    mounts = [folder / machine["name"] for machine in cluster.file["machines"] if setup.small_disks]
    for mount in mounts:
        subprocess.run(["mount", "--mkdir", "-t", "tmpfs", "-o", "size=32m", "tmpfs", mount], check=True)
    try:
        if setup.retention_s is not None:
            cluster.found_with_retention(setup.retention_s)
        else:
            cluster.found()
        caller = Caller(cluster)
        caller.other_releases = [path.resolve() for path in options.other_release]
        caller.heal()
        for via in range(1, len(cluster.gateways)):
            caller.wait_for_gateway(via)
        verdict = judge(test, caller, setup.open_bug)
    except Exception:
        print(f"BREACH  {name}: {rows}\n{traceback.format_exc()}The logs are in {folder}", flush=True)
        return False
    finally:
        cluster.power_off()
    print(f"{verdict:7} {name}: {rows}", flush=True)
    for mount in mounts:
        subprocess.run(["umount", "--lazy", mount], check=True)
    # The processes of an `up` that was killed may still be writing.
    shutil.rmtree(folder, ignore_errors=True)
    return True
