"""A small HTTP/1.1 client. It never retries, so that one line of the record is one request."""

import asyncio
import json
import ssl
import time
from contextlib import asynccontextmanager
from urllib.parse import urlsplit

# Well under the 60 s after which a gateway closes an idle connection.
IDLE_LIMIT_S = 20
CONNECT_LIMIT_S = 3
LOST = (OSError, EOFError, asyncio.TimeoutError)


class Gateway:
    def __init__(self, url, ca):
        parts = urlsplit(url)
        self.host, self.port = parts.hostname, parts.port
        self.tls = ssl.create_default_context(cafile=ca) if parts.scheme == "https" else None
        self.idle = []

    async def request(self, method, path, headers, body=None):
        """Returns the status, the headers and the body. Raises one of LOST if there is no answer."""
        reader, writer = await self._connection()
        try:
            writer.write(self._encode(method, path, headers, body))
            code, answered = await _head(reader)
            content = b"".join([part async for part in _body(reader, answered)])
        except BaseException:
            writer.transport.abort()
            raise
        if answered.get("connection") == "close":
            writer.transport.abort()
        else:
            self.idle.append((time.monotonic(), reader, writer))
        return code, answered, content

    @asynccontextmanager
    async def events(self, path, headers, silence_s):
        """Gives server-sent events as (cursor, data), until the stream ends or falls silent."""
        reader, writer = await self._connect()
        try:
            writer.write(self._encode("GET", path, headers, None))
            # Before Python 3.12, `wait_for` would drop a cancellation that comes together with the answer.
            async with asyncio.timeout(silence_s):
                code, answered = await _head(reader)
            if code != 200:
                raise EOFError(f"the stream was refused with {code}")
            yield _messages(_body(reader, answered), silence_s)
        finally:
            writer.transport.abort()

    def close(self):
        while self.idle:
            self.idle.pop()[2].transport.abort()

    async def _connection(self):
        while self.idle:
            since, reader, writer = self.idle.pop()
            if time.monotonic() - since < IDLE_LIMIT_S and not (reader.at_eof() or writer.is_closing()):
                return reader, writer
            writer.transport.abort()
        return await self._connect()

    async def _connect(self):
        async with asyncio.timeout(CONNECT_LIMIT_S):
            return await asyncio.open_connection(self.host, self.port, ssl=self.tls)

    def _encode(self, method, path, headers, body):
        content = b"" if body is None else json.dumps(body).encode()
        fields = {"Host": f"{self.host}:{self.port}", "Content-Length": len(content), **headers}
        lines = [f"{method} {path} HTTP/1.1", *(f"{name}: {value}" for name, value in fields.items())]
        return "\r\n".join([*lines, "", ""]).encode() + content


async def _head(reader):
    first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
    fields = (line.partition(":") for line in lines)
    return int(first.split()[1]), {name.lower(): value.strip() for name, _, value in fields}


async def _body(reader, headers):
    if headers.get("transfer-encoding") != "chunked":
        yield await reader.readexactly(int(headers.get("content-length", 0)))
        return
    while size := int(await reader.readuntil(b"\r\n"), 16):
        yield (await reader.readexactly(size + 2))[:-2]
    await reader.readexactly(2)


async def _messages(parts, silence_s):
    rest = b""
    while True:
        async with asyncio.timeout(silence_s):
            part = await anext(parts, None)
        if part is None:
            return
        *whole, rest = (rest + part).split(b"\n\n")
        for message in whole:
            fields = dict(line.split(": ", 1) for line in message.decode().split("\n") if ": " in line)
            if "data" in fields:
                yield fields.get("id"), json.loads(fields["data"])
