"""Scopes on the native protocol, certificates in the wrong place, and the modes of files."""

import base64
import contextlib
import itertools
import json
import os
import socket
import ssl
import tomllib
from collections import Counter

from testbed import native

from .caller import RECOVERY_LIMIT_S, Caller, alone, expect
from .machines import expect_exit, latest_file, revised, start_with, stop


@alone("D67 F12", machines=4, is_slow=True)
def each_command_needs_its_scope(it):
    """The commands speak the native protocol."""
    cluster, wallet, payee = it.cluster, it.wallet(0, 100), it.wallet(1)
    paid, serial = it.insist("POST", "/v1/transfers", it.payment(wallet, payee, 1)), itertools.count()
    made = {
        scope: json.loads(cluster.operate("token", "create", scope, f"--scopes={scope}", "--json").stdout)["token"]
        for scope in ("read", "transfer", "issue", "admin")
    }
    assert it.run("token", "create", "victim", "--scopes=read") == 0
    money, holder = ["--amount=1", "--key=k{}"], cluster.shards[0][1].machine
    spare = next(up.machine for up in cluster.processes if up not in cluster.shards[0])
    needs = {
        "read": [["wallet", "show", wallet], ["wallet", "history", wallet], ["lookup", paid["id"]],
                 ["status"], ["set"]],
        "transfer": [["wallet", "open", 4000], ["wallet", "close", 4000],
                     ["transfer", f"--from={wallet}", f"--to={payee}", *money],
                     ["transfer", "--cancel", f"--from={wallet}", f"--to={payee}", *money]],
        "issue": [["issue", f"--to={wallet}", *money], ["redeem", f"--from={wallet}", *money]],
        "admin": [["audit"], ["set", "caps.amount=5"], ["token", "list"], ["token", "create", "t{}", "--scopes=read"],
                  ["token", "revoke", "victim"], ["backup", cluster.folder / "b{}"], ["export", cluster.folder / "e{}"],
                  ["move", "0.1", f"--to={spare}", "--timeout=30s"]],
    }  # fmt: skip
    false = cluster.token[:-2] + ("00" if cluster.token[-2:] != "00" else "11")
    for (held, token), (scope, commands) in itertools.product([(None, false), *made.items()], needs.items()):
        for words in commands:
            if held != scope and (held, scope) != ("admin", "read"):
                done = cluster.operate(*(str(word).format(next(serial)) for word in words), token=token)
                said = done.stdout + done.stderr
                assert done.returncode and ("a valid token is needed" in said or "the token lacks" in said), done
    expect(it.insist("GET", f"/v1/wallets/{wallet}"), final=99)
    expect(it.insist("GET", "/v1/wallets/4000"), code="not_found")
    assert it.status()["shards"][0]["replicas"][1]["machine"] == holder
    assert "caps.amount = 1000" in cluster.operate("set").stdout
    for scope, commands in needs.items():
        for words in commands:
            done = cluster.operate(*(str(word).format(next(serial)) for word in words), token=made[scope])
            assert done.returncode == (3 if "--cancel" in words else 0), done


def capture_greeting(it, server):
    """Takes the place of a stopped replica, and returns the certificate and the first frame of a peer that calls it."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(it.cluster.folder / "secrets/machines" / server.machine / "replica.pem")
    tls.load_verify_locations(it.cluster.ca)
    tls.verify_mode = ssl.CERT_OPTIONAL
    with socket.create_server((server.host, server.ports[0])) as listener:
        listener.settimeout(RECOVERY_LIMIT_S)
        while True:
            with contextlib.suppress(ssl.SSLError, ConnectionError):
                with tls.wrap_socket(listener.accept()[0], server_side=True) as caller:
                    if certificate := caller.getpeercert(binary_form=True):
                        reader = caller.makefile("rb")
                        return certificate, reader.read(int.from_bytes(reader.read(4), "little"))


@alone("F17", is_slow=True)
def only_a_machines_replica_certificate_speaks_for_it(it):
    """A true peer's greeting is said again, with its own certificate and with every other that the cluster has."""
    cluster, server = it.cluster, it.cluster.shards[0][2]
    server.kill()
    certificate, greeting = capture_greeting(it, server)
    paths = list(cluster.folder.glob("secrets/machines/*/*.pem"))
    (own,) = [path for path in paths if base64.b64encode(certificate).decode() in path.read_text().replace("\n", "")]
    it.heal()

    def is_welcomed(path):
        tls = native.unchecked_tls()
        if path:
            tls.load_cert_chain(path)
        try:
            connection = native.Connection((server.host, server.ports[0]), tls)
            with connection.socket:
                connection.write(greeting)
                return connection.read()[:1] == b"\0"
        except (ssl.SSLError, ConnectionError):
            return False

    assert [path for path in (None, *paths) if is_welcomed(path)] == [own]


@alone("D69", machines=4, is_slow=True)
def no_cluster_file_opens_a_running_cluster(it):
    """The file is given to an admin's command, and to one machine. Neither may spread it."""
    cluster, (*_, last), wallet = it.cluster, it.cluster.processes, it.wallet(0, 5)
    for name in ("dev=true", "root_token_hash=", "insecure=true", "tls=false"):
        assert it.run("set", name) == 2
    text = revised(latest_file(it, last), 100)
    tokenless = "".join(line for line in text.splitlines(True) if not line.startswith("root_token_hash"))
    for edited in (
        text.replace("dev = false", "dev = true"),
        tokenless,
        tokenless.replace("dev = false", "dev = true"),
    ):
        (path := cluster.folder / "open.toml").write_text(edited)
        assert it.run("move", "0.1", f"--to={last.machine}", "--timeout=10s", f"--cluster={path}")
        stop(last)
        start_with(it, last, edited)
        expect_exit(last)
        it.heal()
        for via, up in enumerate(cluster.processes):
            it.wait_for_gateway(via)
            assert "dev = false" in latest_file(it, up) and cluster.file["root_token_hash"] in latest_file(it, up)
            assert it.send("GET", f"/v1/wallets/{wallet}", token="", via=via).status == 401


@alone("D80", is_slow=True)
def backups_and_exports_are_private_under_any_umask(it):
    folder = it.cluster.folder
    it.wallet(0, 5)
    os.umask(0)
    (open_folder := folder / "open").mkdir()
    for name in ("made", "given"):
        for kind in ("backup", "export", "restore"):
            target = open_folder / f"{kind}-{name}"
            if name == "given":
                target.mkdir()
            words = (
                [kind, target]
                if kind != "restore"
                else [kind, open_folder / f"backup-{name}", "--dev", f"--dir={target}"]
            )
            assert it.run(*words) == 0
    for path in (path for path in open_folder.rglob("*") if path.is_file() and path.stat().st_size):
        ways = [path, *(parent for parent in path.parents if open_folder in parent.parents)]
        assert path.name == "cluster.toml" or any(not way.stat().st_mode & 0o077 for way in ways), (
            f"all can read {path}"
        )


@alone("D35", replicas=1, is_slow=True)
def init_warns_of_a_majority_in_one_place(it):
    for case in itertools.product((3, 5), range(1, 14), range(7), (False, True)):
        replicas, machines, zones, is_skewed = case
        places = [f"m{n}=10.0.0.{n + 1}" for n in range(machines)]
        if zones:
            places = [f"{place}@z{min(n, zones - 1) if is_skewed else n % zones}" for n, place in enumerate(places)]
        out = it.cluster.folder / "-".join(map(str, case))
        done = it.cluster.operate("init", "--shards=16", f"--replicas={replicas}", f"--out={out}", *places)
        file = tomllib.loads((out / "cluster.toml").read_text())
        zone_of = {machine["name"]: machine.get("zone") or machine["name"] for machine in file["machines"]}
        holders = [[seat["machine"] for seat in shard["seats"]] for shard in file["shards"]]
        assert machines < replicas or all(len(set(names)) == replicas for names in holders), case
        most = max(max(Counter(map(zone_of.get, names)).values()) for names in holders)
        assert (most > replicas // 2) == ("warning" in done.stderr), (case, done)


@alone("D132")
def the_new_scopes_allow_only_their_own(it: Caller) -> None:
    wallet, payee = it.wallet(0, 100), it.wallet(1)
    forced = it.payment(wallet, payee, 1) | {"force": True}
    requests = {
        ("transfer,force",): ("POST", "/v1/transfers", forced),
        ("transfer,force", "group"): (
            "POST",
            "/v1/transfers/batch",
            {"atomic": True, "transfers": [forced | {"key": "member"}]},
        ),
        ("redeem", "issue"): ("POST", "/v1/redemptions", {"key": "out", "from": wallet, "amount": 1}),
        ("issue",): ("POST", "/v1/issues", {"key": "in", "to": wallet, "amount": 1}),
        ("freeze", "admin"): ("PATCH", f"/v1/wallets/{payee}", {"frozen": True}),
        ("audit", "admin"): ("POST", "/v1/checkpoints", None),
        ("admin",): ("PATCH", f"/v1/wallets/{wallet}", {"min": -5}),
    }
    for n, held in enumerate(["read", "transfer", "transfer,force", "redeem", "issue", "freeze", "audit", "admin"]):
        token = json.loads(it.cluster.operate("token", "create", f"t{n}", f"--scopes={held}", "--json").stdout)["token"]
        for allowed, request in requests.items():
            code = it.send(*request, token).status
            assert code == (200 if held in allowed else 403), (held, request, code)
