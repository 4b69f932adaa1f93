"""What a client is given, checked once so that a mistake is named before any call is made."""

from __future__ import annotations

import os
import ssl
from collections.abc import Sequence
from pathlib import Path
from threading import TIMEOUT_MAX

import httpx

Transport = httpx.BaseTransport | httpx.AsyncBaseTransport


class Settings:
    def __init__(
        self,
        url: str | Sequence[str] | None,
        token: str | None,
        ca: str | os.PathLike[str] | None,
        deadline_s: float,
        transport: Transport | None,
    ):
        if url is None:
            url = os.environ.get("TOLLGATE_URL") or "http://127.0.0.1:7400"
        self.urls = [_read_url(each) for each in ([url] if isinstance(url, str) else url)]
        if not self.urls:
            raise ValueError("the list of gateways' URLs is empty")
        token = _read_token(os.environ.get("TOLLGATE_TOKEN", "") if token is None else token)
        self.headers = {"authorization": f"Bearer {token}"} if token else {}
        if not deadline_s >= 0:
            raise ValueError("deadline_s must be 0 or more")
        # No timer takes infinity.
        self.deadline_s = min(deadline_s, TIMEOUT_MAX / 2)
        self.transport = transport
        ca = os.environ.get("TOLLGATE_CA") if ca is None else ca
        # A certificate is ASCII. Whatever else the file has is a BOM or a comment.
        self._ca_text = Path(ca).read_text("ascii", "ignore") + "\n" if ca else None
        try:
            self.tls = self._new_tls()
        except ssl.SSLError as error:
            raise ValueError(
                f"{ca} has no whole certificate in PEM form, saved as UTF-8"
            ) from error

    def __getstate__(self) -> dict[str, object]:
        return self.__dict__ | {"tls": None}

    def __setstate__(self, state: dict[str, object]) -> None:
        self.__dict__.update(state)
        self.tls = self._new_tls()

    def _new_tls(self) -> ssl.SSLContext | None:
        if all(url.scheme == "http" for url in self.urls):
            return None
        return ssl.create_default_context(cadata=self._ca_text)


def _read_url(text: str) -> httpx.URL:
    flaw = ValueError(f"{text!r} is not a gateway's URL, such as https://db1:7400")
    try:
        url = httpx.URL(f"{text.strip().rstrip('/')}/v1/")
        url.raw_host.decode().encode("idna")
    except (httpx.InvalidURL, UnicodeError) as error:
        raise flaw from error
    has_address = url.host and (url.port is None or 0 < url.port < 65536)
    if url.scheme not in ("http", "https") or not has_address or url.query or url.fragment:
        raise flaw
    return url


def _read_token(text: str) -> str:
    token = text.removeprefix("\ufeff").strip()
    if not all("!" <= character <= "~" for character in token):
        raise ValueError(
            "the token has a character that no token has; give the token alone, read as UTF-8"
        )
    return token
