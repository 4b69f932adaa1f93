"""A client of the Tollgate ledger that retries safely and follows tickets."""

from ._client import Client
from ._types import Event, Outcome, Payment, Status, Tier, TollgateError, Wallet, new_key

__all__ = [
    "Client",
    "Event",
    "Outcome",
    "Payment",
    "Status",
    "Tier",
    "TollgateError",
    "Wallet",
    "new_key",
]
