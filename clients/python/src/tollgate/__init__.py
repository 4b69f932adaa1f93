"""A client of the Tollgate ledger that retries safely and follows tickets."""

from ._client import AsyncClient, Client
from ._numbering import wallet_home, wallet_number
from ._runs import Row, RowOutcome, Run
from ._types import (
    Authorization,
    Event,
    Hold,
    HoldStatus,
    Kind,
    Leg,
    LegOutcome,
    Order,
    Outcome,
    PastBalance,
    Payment,
    Status,
    Tier,
    TollgateError,
    Wallet,
    new_key,
)

__all__ = [
    "AsyncClient",
    "Authorization",
    "Client",
    "Event",
    "Hold",
    "HoldStatus",
    "Kind",
    "Leg",
    "LegOutcome",
    "Order",
    "Outcome",
    "PastBalance",
    "Payment",
    "Row",
    "RowOutcome",
    "Run",
    "Status",
    "Tier",
    "TollgateError",
    "Wallet",
    "new_key",
    "wallet_home",
    "wallet_number",
]
