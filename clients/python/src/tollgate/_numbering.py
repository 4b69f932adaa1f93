"""Numbers that keep wallets together and at home, however often the shards are doubled."""

from collections.abc import Sequence

_WALLETS_PER_OWNER = 256


def wallet_number(
    owner: int,
    index: int = 0,
    *,
    families: int = 3840,
    home: str | None = None,
    homes: Sequence[str] = (),
) -> int:
    """The number of an owner's wallet, where `index` is from 0 to 255.

    All of an owner's wallets are of one family, and consecutive owners spread evenly over the
    shards. `families` is that of the status. Keep it in your code, and never change it.

    With `home`, the wallet is led in that region, where `homes` is the list in the status. Give a
    home to all of your wallets or to none, since the two kinds of number overlap.
    """
    if not all(type(it) is int for it in (owner, index, families)):
        raise TypeError("owner, index and families are whole numbers")
    if owner < 0 or families < 1 or not 0 <= index < _WALLETS_PER_OWNER:
        raise ValueError("owner is at least 0, families at least 1, and index from 0 to 255")
    if home is not None or homes:
        places = [place for place, name in enumerate(homes) if name == home]
        if not places or families % len(homes):
            raise ValueError("home is one of homes, and families a multiple of their count")
        turn, place = divmod(owner, len(places))
        owner = turn * len(homes) + places[place]
    row, family = divmod(owner, families)
    number = (row * _WALLETS_PER_OWNER + index + 1) * families + family
    if number >= 2**64:
        raise ValueError("that owner is too large for a wallet's number")
    return number


def wallet_home(wallet: int, homes: Sequence[str]) -> str | None:
    """The region in which a wallet is led, by the `homes` in the status. None if there are none."""
    return homes[wallet % len(homes)] if homes else None
