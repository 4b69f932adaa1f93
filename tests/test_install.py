"""The program and the Rust client, installed from a git URL by the README's commands.

Git gives what has been committed. To save time, the build is not optimized.
"""

import os
import re
import subprocess
import tempfile

import conftest
import pytest
from conftest import ROOT, dev_cluster


def test_the_installed_program_and_a_project_with_the_client_pay(tmp_path, monkeypatch, request):
    target = tempfile.TemporaryDirectory()
    request.addfinalizer(target.cleanup)

    def run(script, cwd=tmp_path):
        env = os.environ | {
            "REPOSITORY": ROOT.as_uri(),
            "CARGO_INSTALL_ROOT": str(tmp_path),
            "CARGO_TARGET_DIR": target.name,
            "CARGO_INCREMENTAL": "0",
            "RUSTFLAGS": "-C opt-level=0 -C debuginfo=0",
        }
        return subprocess.check_output(["bash", "-ec", script], cwd=cwd, env=env, text=True)

    readme = (ROOT / "README.md").read_text()
    install, *adds = re.findall(r"^cargo (?:install|add) .*", readme, re.M)
    run(f"{install} --quiet --debug")
    monkeypatch.setattr(conftest, "BINARY", tmp_path / "bin/tollgate")
    with dev_cluster("--shards=2", "--replicas=1") as dev:
        tollgate = f"TOLLGATE_URL={dev.url} bin/tollgate"
        run(f"{tollgate} wallet open 1 2; {tollgate} issue --to 1 --amount 100 --key in")
        assert "completed" in run(f"{tollgate} transfer --from 1 --to 2 --amount 5 --key k")

        guide = re.sub(r"(?m)^//! ?(# )?", "", (ROOT / "crates/client/src/lib.rs").read_text())
        example = re.search(r"```no_run\n(.*?)```", guide, re.S)[1]
        example += "#[tokio::main] async fn main() { checkout().await.unwrap() }"
        run("cargo new --quiet --vcs none shop")
        shop = tmp_path / "shop"
        (shop / "src/main.rs").write_text(example.replace("http://127.0.0.1:7400", dev.url))
        assert run("; ".join([*adds, "cargo run --quiet"]), shop).splitlines()[-1] == "paid"
        assert dev.client().wallet(2).final == 30


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 485")
def test_the_client_leaves_the_choice_of_a_provider_to_its_program():
    command = "cargo tree --locked -p tollgate-client --edges normal,features --invert rustls"
    features = subprocess.check_output(command.split(), cwd=ROOT, text=True)
    assert 'rustls feature "ring"' not in features
