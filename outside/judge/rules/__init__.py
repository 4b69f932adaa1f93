"""The rules. docs/promises.md gives the promise that each one is named under."""

from . import balances, caps, contract, funding, hostile, legs, outages, retention, reverts, transfers
from .rule import RULES

__all__ = [
    "RULES", "balances", "caps", "contract", "funding", "hostile", "legs", "outages", "retention", "reverts",
    "transfers",
]  # fmt: skip
