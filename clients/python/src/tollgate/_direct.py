"""The usual route: HTTP/1.1 on the client's own sockets, read by llhttp.

A request has a connection to itself, which returns to the pool only once its whole answer has been
read. So a slow request holds up no other, and one that is given up leaves its answer to nobody.
"""

from __future__ import annotations

import ssl
from collections import deque
from collections.abc import AsyncIterator
from contextlib import suppress
from math import inf
from socket import socket
from time import monotonic
from urllib.parse import urljoin

import httpx
from httptools import HttpParserCallbackError, HttpResponseParser

from ._deadline import PATIENCE_S
from ._dial import dial
from ._route import NETWORK_ERRORS, READY_PATH, Response, failure, media_type, port_of
from ._settings import Settings
from ._waiting import WOULD_BLOCK, Waiter

# A gateway closes a connection that has been idle for twice as long.
_IDLE_MAX_S = 30.0
# A connection that answered this lately is used without asking the system if it is still open.
_FRESH_S = 0.01


class DirectRoute:
    """Threads share it without a lock, which a fork could copy while it is held."""

    def __init__(self, url: httpx.URL, settings: Settings, waiter: Waiter):
        self._url = url
        self._tls = settings.tls if url.scheme == "https" else None
        self._waiter = waiter
        self._prefix = url.raw_path.decode()
        headers = {"host": url.netloc.decode(), "user-agent": "tollgate-python"} | settings.headers
        self._headers = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        self._idle: deque[_Connection] = deque()
        self._is_closed = False

    async def exchange(
        self, method: str, path: str, body: bytes, patience_s: float, end: float
    ) -> Response:
        connection = self._take_idle() or await self._connect(min(end, monotonic() + patience_s))
        reader = connection.reader
        try:
            await connection.send(self._encode(method, path, body), patience_s, end)
            while not reader.is_complete:
                await connection.receive(patience_s, end)
        except BaseException as error:
            connection.close()
            if isinstance(error, NETWORK_ERRORS):
                raise failure(self._url, error, sent=True) from error
            raise
        type, leader = reader.header(b"content-type"), reader.header(b"tollgate-leader")
        response = Response(reader.status, media_type(type), leader, reader.take_body())
        self._give_back(connection)
        return response

    async def stream(self, path: str) -> httpx.Response:
        connection = await self._connect(monotonic() + PATIENCE_S)
        reader = connection.reader
        try:
            await connection.send(self._encode("GET", path, b""), PATIENCE_S, inf)
            while not reader.status:
                await connection.receive(PATIENCE_S, inf)
        except BaseException:
            connection.close()
            raise
        return httpx.Response(reader.status, headers=reader.headers, stream=_Body(connection))

    async def close(self) -> None:
        self._is_closed = True
        self._close_idle(before=inf)

    def _encode(self, method: str, path: str, body: bytes) -> bytes:
        target = urljoin(self._prefix, path) if path == READY_PATH else self._prefix + path
        head = f"{method} {target} HTTP/1.1\r\n{self._headers}"
        if body:
            head += f"content-type: application/json\r\ncontent-length: {len(body)}\r\n"
        return b"%b\r\n%b" % (head.encode(), body)

    async def _connect(self, end: float) -> _Connection:
        host, port = self._url.raw_host.decode(), port_of(self._url)
        try:
            return _Connection(await dial(self._waiter, host, port, self._tls, end), self._waiter)
        except OSError as error:
            raise failure(self._url, error, sent=False) from error

    def _take_idle(self) -> _Connection | None:
        while True:
            try:
                connection = self._idle.pop()
            except IndexError:
                return None
            idle_s = monotonic() - connection.idle_since
            if idle_s < _FRESH_S or (idle_s < _IDLE_MAX_S and connection.is_quiet()):
                return connection
            connection.close()

    def _give_back(self, connection: _Connection) -> None:
        if self._is_closed or not connection.reader.is_reusable:
            connection.close()
            return
        now = connection.idle_since = monotonic()
        self._idle.append(connection)
        self._close_idle(before=now - _IDLE_MAX_S)

    def _close_idle(self, before: float) -> None:
        try:
            while self._idle[0].idle_since < before:
                self._idle.popleft().close()
        except IndexError:
            pass


class _Connection:
    def __init__(self, sock: socket, waiter: Waiter):
        self.reader = _Reader()
        self.idle_since = 0.0
        self._socket = sock
        self._waiter = waiter

    def __del__(self) -> None:
        self.close()

    async def send(self, request: bytes, patience_s: float, end: float) -> None:
        self.reader.expect_response()
        rest: bytes | memoryview = request
        while True:
            try:
                if (count := self._socket.send(rest)) == len(rest):
                    return
                rest = memoryview(rest)[count:]
            except WOULD_BLOCK:
                pass
            except (ConnectionError, ssl.SSLError):
                # A gateway may refuse a large request without reading it. Its answer says why.
                return
            until = min(end, monotonic() + patience_s)
            await self._waiter.ready([self._socket], until, to_write=True)

    async def receive(self, patience_s: float, end: float) -> None:
        until = min(end, monotonic() + patience_s)
        self.reader.feed(await self._waiter.receive(self._socket, until))

    def is_quiet(self) -> bool:
        """Whether the peer has neither closed it nor sent something that nobody asked for."""
        with suppress(OSError):
            try:
                self._socket.recv(1)
            except WOULD_BLOCK:
                return True
        return False

    def close(self) -> None:
        self._waiter.close(self._socket)


class _Reader:
    """Collects one response at a time. The parser calls the methods that begin with `on_`."""

    def __init__(self) -> None:
        self._parser = HttpResponseParser(self)
        self.expect_response()

    def expect_response(self) -> None:
        self.status = 0
        """0 until the head has been read. An interim response does not count."""
        self.headers: dict[bytes, bytes] = {}
        self.is_complete = False
        self.is_reusable = False
        self._body: list[bytes] = []

    def feed(self, data: bytes) -> None:
        if data:
            try:
                self._parser.feed_data(data)
            except HttpParserCallbackError as error:
                # The parser wraps what a signal's handler raises, even `KeyboardInterrupt`.
                raise error.__context__ or error from None
        elif self.status and not self.headers.keys() & {b"content-length", b"transfer-encoding"}:
            self.is_complete = True
        else:
            raise ConnectionError("the connection was closed before the answer ended")

    def header(self, name: bytes) -> str:
        return self.headers.get(name, b"").decode("latin-1")

    def take_body(self) -> bytes:
        body, self._body = self._body, []
        return b"".join(body)

    def on_message_begin(self) -> None:
        # If this follows a complete response, nobody asked for it, and it is not collected.
        self.is_reusable = False

    def on_header(self, name: bytes, value: bytes) -> None:
        if not self.status:
            self.headers[name.lower()] = value

    def on_headers_complete(self) -> None:
        if not self.status and (status := self._parser.get_status_code()) >= 200:
            self.status = status
            self.is_reusable = self._parser.should_keep_alive()

    def on_body(self, part: bytes) -> None:
        if not self.is_complete:
            self._body.append(part)

    def on_message_complete(self) -> None:
        self.is_complete = self.status != 0


class _Body(httpx.AsyncByteStream):
    def __init__(self, connection: _Connection):
        self._connection = connection

    async def __aiter__(self) -> AsyncIterator[bytes]:
        reader = self._connection.reader
        yield reader.take_body()
        while not reader.is_complete:
            await self._connection.receive(PATIENCE_S, inf)
            yield reader.take_body()

    async def aclose(self) -> None:
        self._connection.close()
