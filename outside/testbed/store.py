"""As much of S3 as Tollgate uses, in memory and on loopback, with faults that can be switched on and off."""

import contextlib
import threading
import time
import zlib
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape

ENVIRONMENT = {"AWS_ACCESS_KEY_ID": "tester", "AWS_SECRET_ACCESS_KEY": "unchecked", "no_proxy": "*"}
SLOW_S = 0.7
# With `mute`, an object is stored and its writer is told that it was not.
OUTAGES = ["slow", "hung", "full", "refusing", "mute"]
DAMAGES = ["flipped", "shortened", "missing"]


class Store(ThreadingHTTPServer):
    daemon_threads, request_queue_size = True, 256

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.objects: dict[str, bytes] = {}
        self.fault: str | None = None
        # Which objects a damage strikes, for as long as it lasts.
        self.is_struck: Callable[[str], bool] = lambda _: True
        self.url = f"s3://ledger?endpoint=http://127.0.0.1:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def read(self, name: str) -> bytes | None:
        content, fault = self.objects.get(name), self.fault
        if not content or fault not in DAMAGES or not self.is_struck(name):
            return content
        at = zlib.crc32(name.encode()) % len(content)
        flipped = content[:at] + bytes([content[at] ^ 4]) + content[at + 1 :]
        return {"flipped": flipped, "shortened": content[:at]}.get(fault)

    def listing(self, prefix: str, is_shallow: bool) -> bytes:
        entries = {}
        for name in sorted(self.objects):
            if not name.startswith(prefix) or (content := self.read(name)) is None:
                continue
            first, is_folder, _ = name.removeprefix(prefix).partition("/")
            if is_folder and is_shallow:
                entries[first] = f"<CommonPrefixes><Prefix>{escape(prefix + first)}/</Prefix></CommonPrefixes>"
            else:
                details = f"<Size>{len(content)}</Size><LastModified>2027-01-01T00:00:00Z</LastModified>"
                entries[name] = f"<Contents><Key>{escape(name)}</Key>{details}</Contents>"
        return f"<ListBucketResult>{''.join(entries.values())}</ListBucketResult>".encode()


class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    server: Store

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):
            super().handle()

    def log_message(self, *_: object) -> None:
        pass

    def serve(self) -> None:
        body = self.rfile.read(size := int(self.headers.get("Content-Length", 0)))
        if len(body) < size:
            raise ConnectionError
        # A write that has hung still arrives, even if its writer has died meanwhile.
        while self.server.fault == "hung":
            time.sleep(0.05)
        if self.server.fault == "slow":
            time.sleep(SLOW_S)
        code, content, headers = self.answer(body)
        self.send_response(code)
        dated = {"ETag": '"0"', "Last-Modified": "Fri, 01 Jan 2027 00:00:00 GMT", "Content-Length": len(content)}
        for name, value in (dated | headers).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else content)

    def answer(self, body: bytes) -> tuple[int, bytes, dict]:
        store, url = self.server, urlsplit(self.path)
        name, query, fault = unquote(url.path).removeprefix("/ledger/"), dict(parse_qsl(url.query)), store.fault
        if fault == "refusing":
            return 403, b"", {}
        if self.command == "PUT":
            if fault != "full":
                store.objects[name] = body
            return {"full": 507, "mute": 500}.get(fault, 200), b"", {}
        if "list-type" in query:
            return 200, store.listing(query.get("prefix", ""), "delimiter" in query), {}
        if (content := store.read(name)) is None:
            return 404, b"", {}
        if "Range" not in self.headers:
            return 200, content, {}
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        if not (part := content[first : last + 1]):
            return 416, b"", {}
        return 206, part, {"Content-Range": f"bytes {first}-{first + len(part) - 1}/{len(content)}"}

    do_GET = do_HEAD = do_PUT = serve
