"""What the Python client's tests share, above all a stand-in for a gateway on a real socket."""

import asyncio
import json
import multiprocessing
import socket
import threading
from contextlib import closing, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

import pytest
from conftest import PATIENCE_S

from tollgate import AsyncClient, Client

ORDER = {"key": "k", "payer": 1, "payee": 2, "amount": 5}


def outcome(row):
    """What a gateway answers to a payment that has completed."""
    answer = {name: row[name] for name in ("key", "from", "to", "amount")}
    answer |= dict.fromkeys(["downgraded", "reason", "caused_by", "ticket", "term"])
    answer |= {"status": "completed", "tier": "safe", "depends_on": []}
    return answer | {"id": f"{row['from']}:{row['key']}"}


def reply(answer):
    """The bytes of a response, for a result or a problem."""
    status, type = (answer["status"], "problem+json") if "code" in answer else (200, "json")
    return response(status, f"application/{type}", json.dumps(answer))


def response(status, type, body):
    head = f"HTTP/1.1 {status} Stub\r\nContent-Type: {type}\r\nContent-Length: {len(body)}"
    return f"{head}\r\n\r\n{body}".encode()


@contextmanager
def stub_gateway(answer, host="127.0.0.1"):
    """`answer` gives a response's bytes, or yields parts after which the connection is closed."""
    requests = []

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def handle(self):
            with suppress(ConnectionError):
                super().handle()

        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            request = SimpleNamespace(
                path=self.path,
                headers=self.headers,
                json=json.loads(body or "null"),
                port=self.client_address[1],
            )
            requests.append(request)
            parts = answer(request)
            self.close_connection = not isinstance(parts, bytes)
            for part in parts if self.close_connection else [parts]:
                self.wfile.write(part)

        do_POST = do_PATCH = do_DELETE = do_GET

    class Server(ThreadingHTTPServer):
        request_queue_size = 1024
        address_family = socket.AF_INET6 if ":" in host else socket.AF_INET

        def server_bind(self):
            # The usual one looks the address up.
            self.socket.bind(self.server_address)

    with Server((host, 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        port = server.socket.getsockname()[1]
        url = f"http://[{host}]:{port}" if ":" in host else f"http://{host}:{port}"
        try:
            yield SimpleNamespace(url=url, port=port, requests=requests)
        finally:
            server.shutdown()


def run_forked(*jobs):
    children = [
        multiprocessing.get_context("fork").Process(target=job, daemon=True) for job in jobs
    ]
    for child in children:
        child.start()
    for child in children:
        child.join(PATIENCE_S)
    assert [child.exitcode for child in children] == [0] * len(jobs)


class ThroughAsyncio:
    """An `AsyncClient` that looks like a `Client`, so that one test serves for both."""

    def __init__(self, *args, **options):
        self.client = AsyncClient(*args, **options)

    def __getattr__(self, name):
        return lambda *args, **options: asyncio.run(getattr(self.client, name)(*args, **options))

    def events(self, **options):
        with closing(asyncio.new_event_loop()) as loop:
            events = self.client.events(**options)
            try:
                while True:
                    yield loop.run_until_complete(anext(events))
            finally:
                loop.run_until_complete(loop.shutdown_asyncgens())


both_clients = pytest.mark.parametrize("connect", [Client, ThroughAsyncio])
