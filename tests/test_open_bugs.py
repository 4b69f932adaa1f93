"""Open bugs, on real processes. Each test is expected to fail, and only in `expect`."""

import pytest
from conftest import BINARY
from released.fleet import Fleet

from tollgate import new_key


class StillOpen(Exception):
    """It is no AssertionError, so a case that could not be staged fails its test."""


def open_bug(number):
    return pytest.mark.xfail(strict=True, raises=StillOpen, reason=f"bug {number}")


def expect(holds, seen):
    if not holds:
        raise StillOpen(seen)


@pytest.fixture
def fleet(tmp_path):
    with Fleet(BINARY, tmp_path) as fleet:
        yield fleet


def found(fleet, *flags, names="a", up=()):
    fleet.init(*flags, names=names)
    fleet.up("--found", *up)
    fleet.wait_until_healthy()


def deposit(fleet, wallet):
    with fleet.client() as ledger:
        ledger.open_wallets([wallet])
        return ledger.issue(key=new_key(), to=wallet, amount=5).id
