"""Rotations of certificates under load, which are interrupted at random moments. Expiry, and a company's own."""

import random
import shutil
import ssl
import subprocess
import time
from pathlib import Path

from testbed import hardware, native

from .caller import STEADY, Caller, alone, expect, until
from .traffic import Traffic

INTERRUPTIONS = 5


def interrupt(it, *words):
    for _ in range(INTERRUPTIONS):
        command = subprocess.Popen([it.cluster.binary, *words], env=it.cluster.environment(), stdout=subprocess.DEVNULL)
        time.sleep(random.choice([random.uniform(0, 0.03), random.uniform(0, 2)]))
        command.kill()
        if command.wait() == 0:
            return True
    return False


def finish(it, *words):
    assert not (result := it.cluster.operate(*words)).returncode, result


def secrets(it):
    return f"--secrets={it.cluster.folder}/secrets"


@alone("D101", settings=STEADY)
def an_interrupted_rotation_fails_no_payment(it):
    it.wait_for_first_seats()
    with Traffic(it, via=range(len(it.cluster.gateways))) as traffic:
        interrupt(it, "cert", "rotate", secrets(it))
        finish(it, "cert", "rotate", secrets(it))
        finish(it, "cert", "add-authority", secrets(it))
        if not interrupt(it, *(words := ["cert", "rotate", "--new-authority", secrets(it)])):
            finish(it, *words)
        # The connections that were opened with old keys close meanwhile.
        time.sleep(3)
        traffic.wait_for_more()
    assert traffic.check() == {}
    it.cluster.stop()
    it.heal()


@alone("D102", settings=STEADY)
def a_machine_that_missed_a_rotation_makes_no_majority_until_it_is_admitted(it):
    wallet, (_, other, left_out), folder = it.wallet(0, 5), it.cluster.shards[0], it.cluster.folder
    own = shutil.copytree(folder / "secrets", folder / "own-secrets")
    for process in (each for each in it.cluster.processes if each.machine == left_out.machine):
        process.kill()
        process.command[process.command.index(secrets(it))] = f"--secrets={own}"
    it.heal()
    # It goes on running, with its connections open.
    finish(it, "cert", "rotate", secrets(it), f"--without={left_out.machine}")
    time.sleep(3)
    other.kill()
    request = {"key": "late", "to": wallet, "amount": 1}
    for _ in range(2):
        expect(it.ask("POST", "/v1/issues", request), code="unavailable")
    finish(it, "cert", "admit", left_out.machine, secrets(it))
    shutil.copytree(folder / "secrets", own, dirs_exist_ok=True)
    until(lambda: it.ask("POST", "/v1/issues", request).get("status") == "completed", "it counted again")
    expect(it.insist("GET", f"/v1/wallets/{wallet}"), final=6)


@alone("D107", settings=STEADY)
def an_expiry_is_announced_and_harms_no_data(it):
    cluster, wallet = it.cluster, it.wallet(0, 5)
    assert not it.status()["warnings"]
    finish(it, "cert", "rotate", "--valid-for=2d", secrets(it))
    until(lambda: any("expire" in warning for warning in it.status()["warnings"]), "the status warned", 5)
    samples = [line for line in it.metrics().splitlines() if line.startswith("tollgate_certificate_expiry")]
    assert abs(min(float(line.split()[-1]) for line in samples) - time.time() - 2 * 86_400) < 600, samples

    cluster.stop()
    hardware.prepare(cluster)
    for server in cluster.servers:
        Path(server.environment["CLOCK_SHIFT"]).symlink_to(str(3 * 86_400))
    cluster.heal()
    time.sleep(3)
    assert it.run("status", "--check"), "expired certificates were accepted"
    assert any("expired" in server.log.read_text() for server in cluster.servers), "no log gives the cause"
    cluster.stop()
    finish(it, "cert", "rotate", "--unchecked", secrets(it))
    it.heal()
    expect(it.insist("GET", f"/v1/wallets/{wallet}"), final=5)


@alone("D107")
def a_gateway_takes_up_a_renewed_certificate_of_its_company(it):
    gateway, chain, key = it.cluster.gateways[1], it.cluster.folder / "chain.pem", it.cluster.folder / "key.pem"

    def renew():
        words = [
            "openssl",
            "req",
            "-x509",
            "-newkey=ed25519",
            "-nodes",
            "-subj=/CN=shop",
            "-out",
            chain,
            "-keyout",
            key,
        ]
        names = ["-addext", f"subjectAltName=IP:{gateway.host}", "-addext", "basicConstraints=CA:FALSE"]
        subprocess.run([*words, *names], check=True, capture_output=True)

    def is_shown():
        return ssl.get_server_certificate((gateway.host, gateway.ports[0])) == chain.read_text()

    renew()
    gateway.kill()
    gateway.environment |= {"TOLLGATE_GATEWAY_CERT": chain, "TOLLGATE_GATEWAY_KEY": key}
    it.heal()
    assert is_shown()
    renew()
    until(is_shown, "the new certificate was shown", 2)


@alone("D148", shards=2, machines=5, settings=STEADY)
def a_removed_machine_loses_its_key(it: Caller) -> None:
    cluster, wallet, keys = it.cluster, it.wallet(0, 5), {}
    for name in ("m3", "m4"):
        keys[name] = native.unchecked_tls()
        keys[name].load_cert_chain(cluster.folder / f"secrets/machines/{name}/replica.pem")

    def is_accepted(name: str) -> bool:
        try:
            with native.connect(cluster.address(0, 0), keys[name]) as connection:
                # A frame that is no greeting ends the connection, with an alert only if the key was refused.
                connection.sendall(native.framed(b"\xff"))
                connection.recv(1)
        except ssl.SSLError as error:
            return "ALERT" not in str(error)
        return True

    def remove(*words: str) -> None:
        finish(it, *words)
        cluster.processes.pop().kill()
        cluster.read_file()

    assert is_accepted("m4")
    remove("shrink", "m4", "--rotate-later")
    until(lambda: "rotation_due" in cluster.operate("status", "--json").stdout, "the status called for a rotation")
    assert it.run("status", "--check") == 3
    remove("replace", "m3")
    it.heal()
    assert not is_accepted("m3") and not is_accepted("m4")
    expect(it.insist("GET", f"/v1/wallets/{wallet}"), final=5)
