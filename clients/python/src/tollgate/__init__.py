"""A client of the Tollgate ledger that retries safely and follows tickets."""

from ._client import AsyncClient, Client
from ._types import Event, Outcome, Payment, Status, Tier, TollgateError, Wallet, new_key

__all__ = [
    "AsyncClient",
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
