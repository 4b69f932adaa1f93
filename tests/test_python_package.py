"""The Python package installs outside the checkout, with only what it declares, and then pays."""

import re
import shutil
import sys

import pytest
from conftest import ROOT

CLIENT = ROOT / "clients/python"


@pytest.mark.parametrize("source", ["wheel", "git"])
def test_an_installed_package_runs_the_readme(dev, tmp_path, monkeypatch, source):
    monkeypatch.delenv("PYTHONPATH", raising=False)
    # tests/run has put the dependencies here, so that no test needs the network.
    monkeypatch.setenv("PIP_FIND_LINKS", str(ROOT / "target/tools/wheels"))
    monkeypatch.setenv("PIP_NO_INDEX", "1")
    repository, python = tmp_path / "repository", tmp_path / "venv/bin/python"
    copy = shutil.copytree(CLIENT, repository / "clients/python")
    dev.run(sys.executable, "-m", "venv", tmp_path / "venv")
    if source == "wheel":
        dev.run(python, "-m", "pip", "wheel", "--no-deps", "--wheel-dir", tmp_path, copy)
        (package,) = tmp_path.glob("*.whl")
    else:
        git = ["git", "-C", repository, "-c", "user.name=Test", "-c", "user.email=test@example.com"]
        for command in (["init"], ["add", "."], ["commit", "--no-gpg-sign", "-m", "The client"]):
            dev.run(*git, *command)
        package = f"git+{repository.as_uri()}#subdirectory=clients/python"
    dev.run(python, "-m", "pip", "install", package)
    shutil.rmtree(repository)

    readme = (CLIENT / "README.md").read_text().replace("http://127.0.0.1:7400", dev.url)
    blocking, asynchronous = re.findall(r"```python\n(.*?)```", readme, re.S)
    assert dev.run(python, "-c", blocking.replace("order-", source)).split()[-1] == "completed"
    assert dev.run(python, "-c", asynchronous.replace("tip", source)).strip() == "{'completed'}"
    assert list(tmp_path.glob("venv/lib/*/site-packages/tollgate/py.typed"))
    (licence,) = tmp_path.glob("venv/lib/*/site-packages/tollgate-*/licenses/LICENSE")
    assert licence.read_text() == (ROOT / "LICENSE").read_text()
