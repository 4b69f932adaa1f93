"""The route through httpx, for what the direct one cannot do. It takes ten times the CPU."""

from __future__ import annotations

import asyncio
import select
from collections.abc import AsyncIterator
from functools import partial
from time import monotonic
from typing import Any
from urllib.request import getproxies, proxy_bypass

import httpx

from ._abandon import CarefulSender
from ._deadline import PATIENCE_S
from ._dial import CONNECT_S
from ._route import NETWORK_ERRORS, Response, failure, media_type
from ._settings import Settings
from ._waiting import BlockingWaiter, Waiter

_UNSENT = (httpx.ConnectError, httpx.ConnectTimeout, httpx.PoolTimeout)


def needs_httpx(url: httpx.URL, settings: Settings) -> bool:
    """For a caller's own transport, a proxy, a password in the URL, and Windows."""
    has_proxy = getproxies().keys() & {url.scheme, "all"} and not proxy_bypass(url.host)
    return bool(settings.transport or has_proxy or url.userinfo or not hasattr(select, "poll"))


class HttpxRoute:
    def __init__(self, url: httpx.URL, settings: Settings, waiter: Waiter):
        self._url = url
        self._waiter = waiter
        self._sender = CarefulSender()
        kind: Any = httpx.Client if isinstance(waiter, BlockingWaiter) else httpx.AsyncClient
        self._client: httpx.Client | httpx.AsyncClient = kind(
            base_url=url,
            headers=settings.headers,
            verify=settings.tls or True,
            transport=settings.transport,
            # Calls are limited before they get here, and a failed tunnel keeps its place for ever.
            limits=httpx.Limits(max_connections=None, max_keepalive_connections=20),
        )

    async def exchange(
        self, method: str, path: str, body: bytes, patience_s: float, end: float
    ) -> Response:
        answer = await self._send(self._build(method, path, body, patience_s), end, stream=False)
        type = media_type(answer.headers.get("content-type", ""))
        leader = answer.headers.get("tollgate-leader", "")
        return Response(answer.status_code, type, leader, answer.content)

    async def stream(self, path: str) -> httpx.Response:
        request = self._build("GET", path, b"", PATIENCE_S)
        answer = await self._send(request, monotonic() + PATIENCE_S, stream=True)
        if isinstance(self._client, httpx.AsyncClient):
            return answer
        headers = {"content-type": answer.headers.get("content-type", "")}
        return httpx.Response(answer.status_code, headers=headers, stream=_BlockingBody(answer))

    async def close(self) -> None:
        if isinstance(self._client, httpx.AsyncClient):
            await self._client.aclose()
        else:
            self._client.close()

    def _build(self, method: str, path: str, body: bytes, patience_s: float) -> httpx.Request:
        return self._client.build_request(
            method,
            path,
            content=body,
            headers={"content-type": "application/json"} if body else {},
            timeout=httpx.Timeout(patience_s, connect=min(patience_s, CONNECT_S)),
        )

    async def _send(self, request: httpx.Request, end: float, *, stream: bool) -> httpx.Response:
        # The timeouts of httpx bound only each silence, and not the whole exchange.
        client = self._client
        try:
            if isinstance(client, httpx.Client):
                return await self._waiter.in_thread(
                    partial(client.send, request, stream=stream), end
                )
            # A wait for the pool that times out can lose a connection too.
            request.extensions["timeout"]["pool"] = None
            sending = self._sender.send(client, request, stream=stream)
            return await asyncio.wait_for(sending, end - monotonic())
        except (*NETWORK_ERRORS, asyncio.TimeoutError) as error:
            raise failure(self._url, error, sent=not isinstance(error, _UNSENT)) from error


class _BlockingBody(httpx.AsyncByteStream):
    def __init__(self, response: httpx.Response):
        self._response = response

    async def __aiter__(self) -> AsyncIterator[bytes]:
        for part in self._response.iter_bytes():
            yield part

    async def aclose(self) -> None:
        self._response.close()
