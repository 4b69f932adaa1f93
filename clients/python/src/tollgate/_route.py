"""A way to one gateway, and what its failures mean to a caller."""

from __future__ import annotations

import ssl
from typing import NamedTuple, Protocol

import httpx
from httptools import HttpParserError, HttpParserUpgrade

from ._types import TollgateError

NETWORK_ERRORS = (OSError, httpx.RequestError, HttpParserError, HttpParserUpgrade)
# Paths start from /v1/, and only this one is outside it.
READY_PATH = "../readyz"
# What OpenSSL says of a peer that speaks no TLS, or none that it accepts.
_NO_COMMON_TLS = ("WRONG_VERSION_NUMBER", "RECORD_LAYER_FAILURE", "UNSUPPORTED_PROTOCOL")


class Response(NamedTuple):
    status: int
    media_type: str
    leader: str
    """The header `Tollgate-Leader`."""
    body: bytes


class Route(Protocol):
    async def exchange(
        self, method: str, path: str, body: bytes, patience_s: float, end: float
    ) -> Response:
        """Sends a request once. It fails at `end`, or after a silence of `patience_s`."""

    async def stream(self, path: str) -> httpx.Response:
        """A response whose body is yet to be read, which may raise any of `NETWORK_ERRORS`."""

    async def close(self) -> None: ...


def port_of(url: httpx.URL) -> int:
    return url.port or (443 if url.scheme == "https" else 80)


def media_type(content_type: str) -> str:
    return content_type.partition(";")[0].strip().lower()


def unreachable(detail: str, *, sent: bool) -> TollgateError:
    return TollgateError("unreachable", detail, status=None, may_have_happened=sent)


def failure(url: httpx.URL, error: BaseException, *, sent: bool) -> TollgateError:
    """The error for one of `NETWORK_ERRORS`. `sent` is False only if no request can arrive."""
    place = url.netloc.decode()
    cause: BaseException | None = error
    while cause and not isinstance(cause, OSError):
        cause = cause.__cause__ or cause.__context__
    is_untrusted = isinstance(cause, ssl.SSLCertVerificationError)
    if not sent and (is_untrusted or getattr(cause, "reason", None) in _NO_COMMON_TLS):
        advice = "check `ca` and the host's name" if is_untrusted else "check that it speaks HTTPS"
        detail = f"TLS with {place} failed; {advice}: {cause}"
        return TollgateError("tls_failed", detail, status=None, may_have_happened=False)
    if isinstance(error, HttpParserError | HttpParserUpgrade):
        detail = f"{place} does not answer in HTTP; check the port, and whether it wants https://"
        return TollgateError("not_a_gateway", detail, status=None, may_have_happened=sent)
    if isinstance(error, TimeoutError):
        return unreachable(f"{place} did not answer in time", sent=sent)
    return unreachable(f"{place}: {error!r}", sent=sent)
