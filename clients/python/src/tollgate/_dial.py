"""Opening a connection: the name, a race of its addresses (RFC 8305), and TLS."""

from __future__ import annotations

import errno
import os
import socket
import ssl
from collections.abc import Sequence
from functools import partial
from time import monotonic
from typing import Any

from ._waiting import Waiter

CONNECT_S = 2.0
# How long an address has before the next one is tried beside it.
_HEAD_START_S = 0.25

_Address = tuple[socket.AddressFamily, socket.SocketKind, int, str, Any]


async def dial(
    waiter: Waiter, host: str, port: int, tls: ssl.SSLContext | None, end: float
) -> socket.socket:
    """A connected socket that does not block."""
    resolve = partial(socket.getaddrinfo, host, port, type=socket.SOCK_STREAM)
    try:
        addresses = resolve(flags=socket.AI_NUMERICHOST)
    except socket.gaierror:
        addresses = await waiter.in_thread(resolve, end)
    sock = await _race(waiter, addresses, end)
    try:
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        if tls:
            sock = tls.wrap_socket(sock, server_hostname=host, do_handshake_on_connect=False)
            await _shake_hands(waiter, sock, min(end, monotonic() + CONNECT_S))
    except BaseException:
        sock.close()
        raise
    return sock


async def _race(waiter: Waiter, addresses: Sequence[_Address], end: float) -> socket.socket:
    untried = list(addresses)
    racing: list[socket.socket] = []
    try:
        while True:
            try:
                if untried:
                    racing.append(_start(untried.pop(0)))
                wait_s = _HEAD_START_S if untried else CONNECT_S
                sock = await waiter.ready(racing, min(end, monotonic() + wait_s), to_write=True)
                racing.remove(sock)
                return _unless_failed(sock, sock.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR))
            except TimeoutError:
                if not untried:
                    raise
            except OSError:
                if not untried and not racing:
                    raise
    finally:
        for loser in racing:
            loser.close()


def _start(address: _Address) -> socket.socket:
    family, kind, protocol, _, place = address
    sock = socket.socket(family, kind, protocol)
    sock.setblocking(False)
    return _unless_failed(sock, sock.connect_ex(place))


def _unless_failed(sock: socket.socket, code: int) -> socket.socket:
    if code in (0, errno.EINPROGRESS):
        return sock
    sock.close()
    raise OSError(code, os.strerror(code))


async def _shake_hands(waiter: Waiter, sock: ssl.SSLSocket, end: float) -> None:
    while True:
        try:
            return sock.do_handshake()
        except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as want:
            to_write = isinstance(want, ssl.SSLWantWriteError)
        await waiter.ready([sock], end, to_write=to_write)
