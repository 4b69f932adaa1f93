"""Clients for Go and Java, generated as their guides say. `run` installs what this needs."""

import os
import re
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread

import httpx
import pytest
from conftest import PATIENCE_S, ROOT, Dev, dev_cluster

HERE = Path(__file__).parent
GUIDES_URL = "http://127.0.0.1:7400"


@pytest.fixture
def dev(tmp_path: Path) -> Iterator[Dev]:
    """A new cluster, whose programs run in an empty folder."""
    with dev_cluster("--shards=2", "--replicas=3") as cluster:
        yield Dev(cluster.url, tmp_path)


def from_guide(language: str, kind: str, url: str) -> str:
    guide = (ROOT / f"clients/{language}/README.md").read_text()
    [block] = re.findall(rf"```{kind}\n(.*?)```", guide, re.S)
    return block.replace(GUIDES_URL, url)


@contextmanager
def troubled_path(dev: Dev) -> Iterator[str]:
    """A proxy that loses the first answer, cuts the second short and refuses twice. Whatever goes
    through it must end with one payment of 25."""
    troubles, bodies = ["lost", "cut", 503, 429, None], []

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            bodies.append(self.rfile.read(int(self.headers["content-length"])))
            answer = httpx.post(dev.url + self.path, content=bodies[-1], timeout=PATIENCE_S)
            if (trouble := troubles.pop(0)) == "lost":
                return
            content = b"{}" if isinstance(trouble, int) else answer.content
            self.send_response(trouble if isinstance(trouble, int) else answer.status_code)
            self.send_header("content-type", "application/json")
            self.send_header("content-length", str(len(content)))
            self.end_headers()
            self.wfile.write(content[:20] if trouble == "cut" else content)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as proxy:
        Thread(target=proxy.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{proxy.server_port}"
        proxy.shutdown()
    assert not troubles and len(set(bodies)) == 1
    assert dev.client().wallet(1_000_000_002).final == 10_025


def uncalled(dev: Dev, program: str) -> list[str]:
    """The operations of the API that a program lacks. It has no branches, so it runs the others."""
    paths = httpx.get(f"{dev.url}/openapi.json").json()["paths"].values()
    names = [it["operationId"].replace("_", "") for path in paths for it in path.values()]
    apis = "wallets|transfers|holds|runs|events|cluster"
    called = re.findall(rf"\b(?:{apis})\.(?:call)?(\w+)\(", (HERE / program).read_text().lower())
    return [name for name in names if name not in called]


def test_go(dev: Dev) -> None:
    dev.run("bash", "-ec", from_guide("go", "sh", dev.url))
    with troubled_path(dev) as url:
        (dev.dir / "main.go").write_text(from_guide("go", "go", url))
        assert dev.run("go", "run", ".") == "completed\n"
    shutil.copy(HERE / "main.go", dev.dir)
    assert dev.run("go", "run", ".", dev.url) == "passed\n"
    assert uncalled(dev, "main.go") == []


def compile_java(dev: Dev, *programs: Path) -> list[str]:
    """Gives the command that runs one of them."""
    libraries, sources = os.environ["JAVA_LIBRARIES"], dev.dir.glob("tollgate/src/main/**/*.java")
    path = ["-cp", f"classes:{libraries}"]
    dev.run("javac", "-nowarn", "-proc:none", *path, "-d", "classes", *sources, *programs)
    return ["java", *path]


def test_java(dev: Dev) -> None:
    dev.run("bash", "-ec", from_guide("java", "sh", dev.url))
    with troubled_path(dev) as url:
        (dev.dir / "Shop.java").write_text(from_guide("java", "java", url))
        java = compile_java(dev, dev.dir / "Shop.java", HERE / "Main.java")
        assert dev.run(*java, "Shop") == "completed\n"
    assert dev.run(*java, "Main", "native", dev.url) == "passed\n"
    assert uncalled(dev, "Main.java") == []


# Debian has OkHttp 3, and neither its logger nor GsonFire. None of this touches a model.
FOR_DEBIAN = {
    r".*(import (io.gsonfire|okhttp3.logging)|loggingInterceptor|GsonFireBuilder fire).*": "",
    r"fireBuilder.createGsonBuilder\(\)": "new GsonBuilder()",
    r"RequestBody.create\(([^,\n]+), (.*MediaType.parse\([^)]*\)|mediaType)\)": (
        r"RequestBody.create(\2, \1)"
    ),
}


def test_java_with_the_generators_default_library(dev: Dev) -> None:
    dev.run("bash", "-ec", from_guide("java", "sh", dev.url).replace("--library native", ""))
    for name in ("ApiClient", "JSON"):
        source = dev.dir / f"tollgate/src/main/java/org/openapitools/client/{name}.java"
        for old, new in FOR_DEBIAN.items():
            source.write_text(re.sub(old, new, source.read_text()))
    java = compile_java(dev, HERE / "Main.java")
    assert dev.run(*java, "Main", "gson", dev.url) == "passed\n"
