"""The rules. docs/promises.md gives the promise that each one is named under."""

from . import (  # noqa: F401
    assets, balances, caps, contract, funding, holds, hostile, legs, outages, refunds, retention, reverts, statements,
    tokens, transfers,
)  # fmt: skip
from .rule import RULES

__all__ = ["RULES"]
