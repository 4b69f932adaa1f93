"""A stand-in for a gateway, or for whatever is in front of one, on a real socket."""

import json
import threading
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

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
def stub_gateway(answer):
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

        do_POST = do_DELETE = do_GET

    class Server(ThreadingHTTPServer):
        request_queue_size = 1024

    with Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        port = server.server_port
        try:
            yield SimpleNamespace(url=f"http://127.0.0.1:{port}", port=port, requests=requests)
        finally:
            server.shutdown()
