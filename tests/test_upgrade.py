"""Rolling upgrades, from the last release to this program, and from that to a made-up successor."""

import json
import os
import shutil
import subprocess
import time
from contextlib import contextmanager, suppress

import httpx
import pytest
from conftest import BINARY
from released.cluster import LAST_RELEASE, PATIENCE_S, build, wait_until
from released.fleet import SHARDS, SUBNET, Fleet, paying_over_http, repeating
from released.record import ask
from test_open_bugs import StillOpen, expect
from test_released import stored_bytes

in_both_layouts = pytest.mark.parametrize(
    "layout", [[], ["--process-per-replica"]], ids=["shared", "process per replica"]
)


@pytest.fixture(scope="module")
def successor():
    return build("successor")


@pytest.fixture(
    params=[
        pytest.param(it, marks=pytest.mark.xdist_group(it)) for it in [LAST_RELEASE, "successor"]
    ]
)
def programs(request):
    """The old one and the new one."""
    other = build(request.param)
    return (BINARY, other) if request.param == "successor" else (other, BINARY)


@contextmanager
def founded(folder, programs, *layout):
    """Gives a cluster of the old program, as each program sees it, and the next version."""
    with Fleet(programs[0], folder) as old:
        old.found(*layout)
        yield old, old.by(programs[1]), old.report("upgrade", "status")["active_version"] + 1


def assert_whole(fleet):
    """A replica that could not read its folder, or had diverged, is refilled and looks well."""
    fleet.wait_until_healthy()
    fleet.run("audit")
    assert not list(fleet.folder.glob("**/aside"))
    assert "cannot be read" not in fleet.logs()
    assert not [line for line in fleet.logs().splitlines() if "ERROR" in line]


def has_new_rule(fleet, programs):
    return holds_name_runs(fleet) if programs[1] == BINARY else rounds_times(fleet)


def holds_name_runs(fleet):
    """From version 20 on, a run's hold has a field that the last release could not read."""
    payer = time.time_ns() // 1000
    with fleet.client() as ledger, fleet.connect() as http:
        ledger.open_wallets(range(payer, payer + 3))
        ledger.issue(key="funds", to=payer, amount=3)
        rows = [{"from": payer, "to": payer + it, "amount": it} for it in (1, 2)]
        ask(http, "POST", "/v1/runs", {"name": str(payer), "rows": rows}).raise_for_status()
        events = http.get(f"/v1/wallets/{payer}/history").json()["events"]
    [hold] = [event for event in events if event["type"] == "held"]
    return "run" in hold


def rounds_times(fleet):
    """The successor's books keep their time in hundredths of a second."""
    with fleet.connect() as http:
        http.post("/v1/wallets", json={"id": 1}).raise_for_status()
        for _ in range(12):
            issue = {"key": str(time.time_ns()), "to": 1, "amount": 1}
            http.post("/v1/issues", json=issue).raise_for_status()
        events = http.get("/v1/wallets/1/history?limit=12").json()["events"]
    return all(event["at_ms"] % 10 == 0 for event in events)


def back_up(fleet, name):
    fleet.run("backup", name)
    return json.loads((fleet.folder / name / "manifest.json").read_text())["format"]


@in_both_layouts
def test_machines_go_forward_and_back_and_are_finalized_with_no_failed_request(
    layout, programs, tmp_path
):
    with founded(tmp_path, programs, *layout) as (old, new, version):
        [folder_format], backup_format = old.formats(), back_up(old, "before")
        store = [f"file://{tmp_path}/store", "--store-key=store.key"]
        old.run("store", "attach", *store)
        with paying_over_http(old), repeating(lambda: new.bench(5)):
            with repeating(lambda: old.bench(7)):
                new.restart("a")
                refusal = new.refusal(3, "upgrade", "finalize")
                assert "Machine b speaks" in refusal and "Machine a" not in refusal
                assert "is not finalized" in old.report("status")["warnings"][0]
                new.restart("b", "c")
                assert "Run the new one" in old.refusal(3, "upgrade", "finalize")

                assert (new.formats(), has_new_rule(new, programs)) == ({folder_format}, False)
                assert back_up(new, "during") == backup_format
                old.run("backup", "during", "--verify")
                old.restart("a", "b", "c")
                new.restart("a", "b", "c")

            assert new.report("upgrade", "finalize")["active_version"] == version
            assert new.report("upgrade", "finalize")["state"] == "finalized"
            assert (new.formats(), has_new_rule(new, programs)) == ({folder_format + 1}, True)
            assert back_up(new, "after") == backup_format + 1
            new.restart("b")
        assert new.report("status")["warnings"] == []
        with new.connect() as http:
            sample = f'tollgate_version_active{{shard="0",seat="0"}} {version}'
            assert sample in http.get("/metrics").text
        new.run("store", "fetch", store[0], "fetched", store[1])
        new.run("backup", "fetched", "--verify")
        assert_whole(new)


@in_both_layouts
def test_an_upgrade_and_its_finalizing_are_interrupted_and_go_on(layout, programs, tmp_path):
    with founded(tmp_path, programs, *layout) as (old, new, version):
        [folder_format] = old.formats()
        with repeating(lambda: new.bench(20, is_gentle=False)):
            new.restart("a", "b")
            old.power_off()
            new.start("a"), old.start("b"), old.start("c")
            new.wait_until_healthy()
            new.restart("b")
            new.kill(["c"])
            assert "Machine c has replicas that do not" in new.refusal(3, "upgrade", "finalize")
            assert new.formats() == {folder_format}
            new.start("c")
            new.wait_until_healthy()

            # With this in its way, a server dies just as it would raise its folder's format.
            obstacle = tmp_path / ("c/replicas/0.2" if layout else "c/server") / "raising-format"
            obstacle.mkdir()
            assert "half finalized" in new.refusal(3, "upgrade", "finalize")
            status = new.report("status")
            assert (status["active_version"], status["accepted_version"]) == (version - 1, version)
            assert not has_new_rule(new, programs)
            new.power_off()
            obstacle.rmdir()
            new.up()
            new.wait_until_healthy()
            assert new.report("upgrade", "status")["state"] == "half_finalized"
            assert new.report("upgrade", "finalize")["active_version"] == version
        assert (new.formats(), has_new_rule(new, programs)) == ({folder_format + 1}, True)
        new.bench(2)
        assert_whole(new)


@in_both_layouts
def test_after_finalizing_the_old_program_is_refused_and_discards_nothing(
    layout, programs, tmp_path
):
    with founded(tmp_path, programs, *layout) as (old, new, version):
        new.restart("a", "b", "c")
        flags = ["--machine=a", "--secrets=secrets", f"--listen={SUBNET}.9:18400"]
        with subprocess.Popen([old.binary, "gateway", *flags], cwd=tmp_path) as forgotten:
            try:
                wait_until("it connects", lambda: new.report("upgrade", "status")["obstacles"])
                assert "gateway at 127." in new.refusal(3, "upgrade", "finalize")
                reader = new.run("token", "create", "reader", "--scopes=read").strip()
                assert "admin" in new.refusal(
                    1, "upgrade", "finalize", "--cut-off-clients", f"--token={reader}"
                )
                new.run("upgrade", "finalize", "--cut-off-clients")
                wait_until("it is cut off", lambda: "it was turned away" in new.logs())
            finally:
                forgotten.kill()
        new.bench(2)
        assert f"speaks version {version} of the protocol" in old.refusal(4, "wallet", "show", "1")
        back_up(new, "after")
        assert "this program reads formats" in old.refusal(1, "backup", "after", "--verify")

        new.drain("c")
        before = stored_bytes(tmp_path / "c")
        assert old.start("c").wait(PATIENCE_S) == 1
        assert "this program reads formats" in (tmp_path / "c.log").read_text()
        assert stored_bytes(tmp_path / "c") == before != {}

        # An empty folder knows no version, and gets that of the cluster.
        formats = new.formats()
        shutil.rmtree(tmp_path / "c")
        assert old.start("c").wait(PATIENCE_S) == 1
        assert "cannot join the cluster" in (tmp_path / "c.log").read_text()
        new.start("c")
        assert_whole(new)
        assert new.formats() == formats


def test_a_new_cluster_has_the_newest_version_and_a_restored_one_that_of_its_backup(
    programs, tmp_path
):
    def folder(name):
        (tmp_path / name).mkdir()
        return tmp_path / name

    for name, program in zip(["old", "new"], programs, strict=True):
        with Fleet(program, folder(name)) as fleet:
            fleet.found()
            status, formats = fleet.report("upgrade", "status"), fleet.formats()
            assert (status["state"], has_new_rule(fleet, programs)) == ("finalized", name == "new")
            fleet.bench(1)
            back_up(fleet, "backup")
        with Fleet(programs[1], folder(f"restored-{name}")) as restorer:
            restorer.init(f"--restore=../{name}/backup")
            for it in restorer.machines:
                restorer.run("restore", f"../{name}/backup", f"--machine={it}", f"--dir={it}")
            fleet = restorer.by(program)
            fleet.up()
            assert_whole(fleet)
            assert (fleet.report("upgrade", "status"), fleet.formats()) == (status, formats)
    assert "is too old" in fleet.by(programs[0]).refusal(
        1, "up", "--machine=a", "--dir=fresh", "--found"
    )


def test_a_lost_machine_is_given_up_just_after_finalizing(tmp_path):
    with Fleet(build(LAST_RELEASE), tmp_path) as old:
        # No checkpoint is cut, so the activation is the last entry of the log.
        settings = ["--set=lost_after_ms=6000", "--set=checkpoint_interval_ms=600000"]
        old.init("--shards=1", *settings, names="abcde")
        old.up("--found")
        old.wait_until_healthy()
        new = old.by(BINARY)
        new.restart(*"abcde")
        new.run("upgrade", "finalize")
        new.power_off()
        for name in "abcd":
            new.start(name)
        with new.client() as ledger:
            ledger.open_wallets([1])
            assert ledger.issue(key="funds", to=1, amount=5).status == "completed"


@contextmanager
def unfinalized(folder, *layout):
    """Gives a cluster that the last release runs at version 18, as it and this program see that."""
    with Fleet(build("f6c168bc"), folder) as first:
        first.found(*layout)
        old = first.by(build(LAST_RELEASE))
        old.restart("a", "b", "c")
        yield old, old.by(BINARY)


@in_both_layouts
def test_machines_that_leave_an_old_version_talk_only_to_each_other(layout, tmp_path):
    with unfinalized(tmp_path, *layout) as (old, new):
        with paying_over_http(old):
            old.drain("a")
            new.start("a", "--leave-old-version")
            wait_until(
                "it turns others away", lambda: "20 of the protocol, not 18" in old.logs("a")
            )
            wait_until("they turn it away", lambda: "of the protocol, not 20" in old.logs("b"))
            old.bench(3, is_gentle=False)
            assert old.report("upgrade", "status")["active_version"] == 18

            for name in "bc":
                old.drain(name)
            for name in "bc":
                new.start(name, "--leave-old-version")
            new.wait_until_healthy()
            assert new.report("upgrade", "status")["active_version"] == 19
            assert new.report("upgrade", "finalize")["active_version"] == 20
            new.restart("a")
        assert_whole(new)


def test_an_empty_machine_does_not_take_its_cluster_out_of_an_old_version(tmp_path):
    with unfinalized(tmp_path) as (old, new), paying_over_http(old):
        old.drain("a")
        shutil.rmtree(tmp_path / "a")
        new.start("a")
        wait_until("it would lead", lambda: "too new for books at version 18" in old.logs("a"))
        old.bench(2, is_gentle=False)
        old.restart("a")
        assert old.report("upgrade", "status")["active_version"] == 18
        assert old.report("upgrade", "finalize")["active_version"] == 19


@pytest.mark.parametrize(
    ("change", "machines", "complaint"),
    [
        ("op", "[bc]", "cannot decode committed entry"),
        ("receipt", "[bc]", "a frame cannot be read"),
        ("rule", "a", "its books differ"),
    ],
)
def test_each_change_of_the_successor_would_be_noticed_if_it_did_not_wait(
    change, machines, complaint, successor, tmp_path, monkeypatch
):
    with founded(tmp_path, (BINARY, successor)) as (old, new, _):
        with old.client() as ledger:
            ledger.open_wallets([3, 4])
            ledger.issue(key="funds", to=3, amount=1000)
        monkeypatch.setenv("SUCCESSOR_HURRIES", change)
        old.drain("a")
        new.start("a")

        def is_noticed():
            with suppress(httpx.TransportError), old.connect() as http:
                payment = {"key": str(time.time_ns()), "from": 3, "to": 4, "amount": 1}
                http.post("/v1/transfers", json=payment | {"tier": "fast"}, timeout=1)
            return complaint in old.logs(machines)

        wait_until(f"a log says {complaint!r}", is_noticed)


@pytest.mark.xdist_group(LAST_RELEASE)
def test_both_releases_ship_to_one_store_and_read_it(tmp_path):
    store = [f"file://{tmp_path}/store", "--store-key=store.key"]
    with founded(tmp_path, (build(LAST_RELEASE), BINARY)) as (old, new, _):
        old.run("store", "attach", *store)
        for machine in old.machines:
            new.restart(machine)
            new.wait_until_healthy()
            # The last release could not read a store's ID, so the books get none yet.
            assert new.report("store", "attach", *store)["shards"][0]["id"] is None
            old.run("store", "fetch", *store, f"fetched-{machine}")
        new.run("upgrade", "finalize")
        assert new.report("store", "attach", *store)["shards"][0]["id"]
        new.run("store", "fetch", *store, "fetched")
        assert_whole(new)


@pytest.mark.xdist_group(LAST_RELEASE)
def test_it_is_finalized_with_a_cluster_file_from_before_a_doubling(tmp_path):
    """Bug 603."""
    with founded(tmp_path, (build(LAST_RELEASE), BINARY)) as (old, new, _):
        (tmp_path / "first.toml").write_text((tmp_path / "cluster.toml").read_text())
        old.run("reshard", f"--shards={2 * SHARDS}")
        for machine in old.machines:
            new.restart(machine)
            new.wait_until_healthy()
        assert new.report("upgrade", "finalize", "--cluster=first.toml")["state"] == "finalized"


# It is not strict, because a crowded machine can make the short delay a long one.
UNKNOWN_AGE = pytest.mark.xfail(strict=False, raises=StillOpen, reason="no fix, bug 593")


@pytest.mark.parametrize(
    ("has_new_servers", "delay_s"),
    [(True, 0), (False, 6), pytest.param(False, 0, marks=UNKNOWN_AGE)],
    ids=["new servers", "old servers", "old servers and a short delay"],
)
def test_an_amendment_that_was_held_up_undoes_no_later_one_at_version_19(
    tmp_path, has_new_servers, delay_s
):
    """Bug 593. An old server cannot tell a revision's age, so only a long delay shows."""
    pay = ["transfer", "--from=1", "--key=jan"]
    with founded(tmp_path, (build(LAST_RELEASE), BINARY)) as (_, new, _):
        if has_new_servers:
            new.restart("a", "b", "c")
        with new.client() as ledger:
            ledger.open_wallets(range(1, 5))
            ledger.issue(key="funds", to=1, amount=100)
        (tmp_path / "first.csv").write_text("to,amount\n2,10\n")
        (tmp_path / "last.csv").write_text("to,amount\n2,10\n3,10\n")
        new.run(*pay, "--csv=first.csv")
        os.mkfifo(tmp_path / "slow.csv")
        command = [BINARY, *pay, "--csv=slow.csv", "--amend"]
        with subprocess.Popen(command, cwd=tmp_path, env=new._env()) as held_up:
            with open(tmp_path / "slow.csv", "w") as file:
                new.run(*pay, "--csv=last.csv", "--amend")
                time.sleep(delay_s)
                file.write("to,amount\n2,10\n3,10\n4,10\n")
            assert held_up.wait(PATIENCE_S) in (0, 3)
        expect(held_up.returncode == 3, "it has paid the removed row")
