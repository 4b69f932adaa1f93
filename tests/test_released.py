"""All that a released version has stored opens, whole, in this one."""

import json
import shutil
import time

import pytest
from conftest import BINARY
from released.cluster import LAST_RELEASE, Cluster, build, wait_until
from released.payrolls import FUNDS
from released.record import UNOPENED, Record, assert_same, check
from released.save import BACKUPS, FOLDERS, PAYROLLS, RECORD, unpack
from released.version_19 import STORE
from released.write import INIT, rows

ADDED_COLUMNS = {
    "balances.csv": ["asset"],
    "history.csv": ["hold", "refund_of", "by_id", "asset", "reference"],
    "escrow.csv": ["asset", "reference"],
}
REFUSALS = {
    "d3b4137": "reads format 13",
    "288e0d4b": "reads formats 13 to 14",
    "f6c168bc": "reads formats 13 to 15",
    "fc1cbfc0": "reads formats 13 to 16",
}


def launch(cluster, *flags):
    if cluster.file["dev"]:
        cluster.dev()
    else:
        cluster.up(*flags)


def is_unfinalized(name):
    return not name.startswith("folder-16")


def stored_bytes(folder):
    return {
        path: path.read_bytes()
        for pattern in ["**/snapshot", "**/log-*"]
        for path in folder.glob(pattern)
    }


def start(cluster, *flags, is_copy=False):
    launch(cluster, *flags)
    if is_copy:
        cluster.trust_disks()
    cluster.wait_until_healthy()


def check_in_three_lives(cluster, name, record, is_copy=False):
    """The second life replaces the old snapshots, and the third follows a power cut."""
    for read in record.reads.values():
        # As docs/holds.md says, the upgrade to version 18 raises this number.
        if name.startswith(("folder-13", "folder-14")) and "freeze_version" in read:
            read["freeze_version"] = 1_000_000_000
    start(cluster, *["--leave-old-version"] * is_unfinalized(name), is_copy=is_copy)
    check(cluster, record)
    cluster.stop()
    old = {path: path.read_bytes() for path in cluster.folder.glob("**/0.0/snapshot")}
    cluster.change_settings(snapshot_bytes=1024)
    for _ in range(2):
        start(cluster)
        check(cluster, record)
        wait_until(
            "a snapshot is replaced",
            lambda: any(path.read_bytes() != data for path, data in old.items()),
        )
        cluster.power_off()
    # A replica that could not read its folder would be filled by its peers, and answer the same.
    assert not list(cluster.folder.glob("**/aside")) and not list(
        cluster.folder.glob("**/lost-events-*")
    )
    for log in cluster.folder.glob("**/logs/*.log"):
        assert not [line for line in log.read_text().splitlines() if "ERROR" in line], log


@pytest.mark.parametrize("name", FOLDERS)
def test_a_saved_folder_opens(name, tmp_path):
    record = unpack(name, tmp_path)
    with Cluster(BINARY, tmp_path) as cluster:
        check_in_three_lives(cluster, name, record, is_copy=True)


@pytest.mark.parametrize("name", FOLDERS)
def test_a_folder_opens_in_place_with_no_word_about_its_disks(name, tmp_path):
    commit, write = FOLDERS[name]
    with Cluster(build(commit), tmp_path) as cluster:
        record = write(cluster)
        files = {path: path.read_text() for path in tmp_path.glob("**/cluster.toml")}
        cluster.binary = BINARY
        if is_unfinalized(name) and not cluster.file["dev"]:
            before = {
                path: path.read_bytes() for path in tmp_path.glob("m?/**/*") if path.is_file()
            }
            for machine in cluster.machines:
                refusal = cluster.refusal(1, "up", f"--machine={machine}", f"--dir={machine}")
                assert "--leave-old-version" in refusal
            assert all(path.read_bytes() == data for path, data in before.items())
        check_in_three_lives(cluster, name, record)

        # Until the upgrade is finalized, the last release opens all that this one has written.
        for cluster.binary in [build(LAST_RELEASE), BINARY]:
            cluster.stop()
            start(cluster)
            check(cluster, record)
        assert json.loads(cluster.run("upgrade", "status", "--json"))["active_version"] == 19
        cluster.run("upgrade", "finalize")
        check(cluster, record)
        cluster.power_off()
        assert not list(tmp_path.glob("**/aside"))

        # The old release would take the new snapshots for damage, so it must refuse the folders.
        for path, text in files.items():
            if path.exists():
                path.write_text(text)
        before, cluster.binary = stored_bytes(tmp_path), build(commit)
        launch(cluster)
        # Since d3b4137, `up` refuses before it starts a server.
        has_servers = commit == "d3b4137" or cluster.file["dev"]
        logs = list(tmp_path.glob("**/logs/*.log" if has_servers else "m?.log"))
        refusal = REFUSALS[commit]
        wait_until(
            "it has refused",
            lambda: sum(refusal in log.read_text() for log in logs) >= len(cluster.machines),
        )
        assert stored_bytes(tmp_path) == before


@pytest.mark.parametrize("finalizes", [False, True], ids=["before finalizing", "after"])
@pytest.mark.parametrize("name", PAYROLLS)
def test_a_saved_payroll_is_finished_and_pays_no_row_twice(name, finalizes, tmp_path):
    record = unpack(name, tmp_path)
    with Cluster(BINARY, tmp_path) as cluster:
        start(cluster, is_copy=True)
        if finalizes:
            cluster.run("upgrade", "finalize")
        with cluster.connect() as gateway:
            for payroll in record.payrolls * 2:
                # Rows with their own keys needed no name then.
                is_named = any(it.startswith("--key=") for it in payroll["arguments"])
                name = [] if is_named else [f"--key=payroll-{payroll['payer']}"]
                cluster.run(*payroll["arguments"], *name)
                payer = gateway.get(f"/v1/wallets/{payroll['payer']}").json()
                assert (FUNDS - payer["final"], payer["held"]) == (payroll["total"], 0), payroll


def without_old_root(event):
    """A restored cluster has a new root token, and knows the old one only by its ID."""
    return event | {"by": event["by_id"]} if event.get("by") == "root" else event


@pytest.mark.parametrize("name", BACKUPS)
def test_a_saved_backup_is_verified_exported_and_restored(name, tmp_path):
    unpack(name, tmp_path)
    assert name == f"backup-{json.loads((tmp_path / 'backup/manifest.json').read_text())['format']}"
    with Cluster(BINARY, tmp_path) as cluster:
        cluster.run("backup", "backup", "--verify")
        cluster.run("export", "again", "--from=backup")
        for table in ["balances.csv", "history.csv", "escrow.csv"]:
            added = dict.fromkeys(ADDED_COLUMNS.get(table, []), "")
            saved = [added | row for row in rows(tmp_path / "export" / table)]
            assert_same(rows(tmp_path / "again" / table), saved, table)

        cluster.run(*INIT, "--restore=backup", "--keep-tokens")
        for machine in cluster.machines:
            cluster.run("restore", "backup", f"--machine={machine}", f"--dir={machine}")
        start(cluster)
        cluster.run("set", "--reset", "recovering")
        saved = (tmp_path / RECORD).read_text()
        record = Record(**json.loads(saved, object_hook=without_old_root))
        # One payment came after the backup. It may have completed, so its ticket decides nothing.
        in_flight = tuple(f"/v1/transfers/{it}?" for it in record.in_flight)
        [ticket] = [
            path for path in record.reads if path.startswith(in_flight) and "ticket=" in path
        ]
        lost = ticket.partition("?")[0]
        record.reads |= {ticket: {"code": "invalid_input"}, lost: {"code": "not_found"}}
        # A restored cluster has another history, and says so to those who read the old one.
        record.reads |= {it: {"code": "invalid_cursor"} for it in record.reads if "cursor=" in it}
        check(cluster, record)


def test_a_saved_store_is_restored_with_the_history_that_only_it_has(tmp_path):
    record = unpack("folder-16-doubled-with-store", tmp_path)
    for lost in set(tmp_path.iterdir()) - {tmp_path / it for it in ["store", "store.key", RECORD]}:
        shutil.rmtree(lost) if lost.is_dir() else lost.unlink()
    with Cluster(BINARY, tmp_path) as cluster:
        cluster.run("store", "fetch", STORE[0], "fetched", STORE[1])
        cluster.run(*INIT, "--restore", *STORE, "--keep-tokens")
        for machine in cluster.machines:
            cluster.run("restore", *STORE, f"--machine={machine}", f"--dir={machine}")
        start(cluster)
        cluster.run("recover", *STORE)
        cluster.run("set", "--reset", "recovering")
        record = Record(**json.loads((tmp_path / RECORD).read_text(), object_hook=without_old_root))
        # A restored cluster has another history and other tickets.
        record.reads = {path: it for path, it in record.reads.items() if "?" not in path}
        record.streams = [stream for stream in record.streams if stream["cursor"] == "start"]
        # The marks with which the record ends came after the restore's moment, and get new numbers.
        for stream in record.streams:
            while stream["events"][-1].get("from") in UNOPENED:
                stream["events"].pop()
        check(cluster, record)


@pytest.mark.parametrize("has_key", [True, False], ids=["with ca.key", "without"])
def test_released_certificates_can_be_rotated(has_key, tmp_path):
    record = unpack("folder-13-shared", tmp_path)
    with Cluster(BINARY, tmp_path) as cluster:

        def years_left():
            listed = json.loads(cluster.run("status", "--json"))["certificates"]
            ends_s = [(it["kind"], it["expires_ms"] / 1000) for it in listed]
            return {(kind, min(round((at - time.time()) / 31_536_000), 99)) for kind, at in ends_s}

        start(cluster, "--leave-version-17", is_copy=True)
        assert years_left() == {("machine", 99), ("authority", 99)}
        if not has_key:
            (tmp_path / "secrets/ca.key").unlink()
            cluster.run("cert", "add-authority")
        with cluster.connect() as client_with_earlier_file:
            cluster.run("cert", "rotate", *([] if has_key else ["--new-authority"]))
            client_with_earlier_file.get("/readyz").raise_for_status()
        assert years_left() == {("machine", 1), ("authority", 99 if has_key else 10)}
        check(cluster, record)
