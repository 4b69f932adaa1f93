"""Numbers for wallets that must share a shard, however often the shards are doubled."""

_WALLETS_PER_OWNER = 256


def wallet_number(owner: int, index: int = 0, *, families: int = 3840) -> int:
    """The number of an owner's wallet, where `index` is from 0 to 255.

    All of an owner's wallets are of one family, and consecutive owners spread evenly over the
    shards. `families` is that of the status. Keep it in your code, and never change it.
    """
    if not all(type(it) is int for it in (owner, index, families)):
        raise TypeError("owner, index and families are whole numbers")
    if owner < 0 or families < 1 or not 0 <= index < _WALLETS_PER_OWNER:
        raise ValueError("owner is at least 0, families at least 1, and index from 0 to 255")
    row, family = divmod(owner, families)
    number = (row * _WALLETS_PER_OWNER + index + 1) * families + family
    if number >= 2**64:
        raise ValueError("that owner is too large for a wallet's number")
    return number
