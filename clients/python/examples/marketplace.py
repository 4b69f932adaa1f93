"""A marketplace that holds an order's money at checkout, pays it out, and refunds a return.

docs/marketplace.md explains each step.
"""

from dataclasses import dataclass, field

from tollgate import Client, Hold, Outcome, new_key

BUYER, SELLER, FEES, TAX = 7001, 7002, 7003, 7004
FEE_PERCENT, TAX_PERCENT = 10, 20
THREE_DAYS_MS = 3 * 24 * 3600 * 1000


@dataclass
class Order:
    """A real marketplace stores this before it sends anything, so that a retry repeats the keys."""

    number: int
    price: int
    hold_key: str = field(default_factory=new_key)
    capture_key: str = field(default_factory=new_key)
    refund_key: str = field(default_factory=new_key)


def tax_on(price: int) -> int:
    return price * TAX_PERCENT // 100


def shares_of(price: int) -> list[tuple[int, int]]:
    fee = price * FEE_PERCENT // 100
    return [(SELLER, price - fee), (FEES, fee), (TAX, tax_on(price))]


def check_out(ledger: Client, order: Order) -> Hold:
    hold = ledger.authorize(
        key=order.hold_key,
        payer=BUYER,
        amount=order.price + tax_on(order.price),
        expires_in_ms=THREE_DAYS_MS,
        reference=f"order {order.number}",
    )
    print(f"order {order.number}: {hold.reason or f'{hold.remaining} held'}")
    return hold


def ship(ledger: Client, order: Order, hold: Hold, price: int) -> Outcome:
    """Pays for what has shipped, which may be less than was ordered. The rest is released."""
    payment = ledger.transfer(
        key=order.capture_key,
        payer=hold.payer,
        hold=hold.id,
        legs=shares_of(price),
        reference=f"order {order.number}",
    )
    print(f"order {order.number}: {payment.reason or f'{payment.amount} paid'}")
    return payment


def take_back(ledger: Client, order: Order, payment: Outcome, price: int) -> None:
    """Each payee refunds its share of a returned item. A key need only be new in its own wallet."""
    for leg, (payee, amount) in enumerate(shares_of(price)):
        refund = ledger.transfer(
            key=order.refund_key,
            payer=payee,
            refund_of=payment.id,
            leg=leg,
            amount=amount,
            reference=f"order {order.number}, return",
        )
        print(f"order {order.number}: {refund.reason or f'{amount} refunded'}")


def call_off(ledger: Client, order: Order, hold: Hold) -> None:
    hold = ledger.void(hold.id)
    print(f"order {order.number}: {hold.status}, {hold.released} released")


def print_statement(ledger: Client, wallet: int) -> None:
    for event in ledger.history(wallet, order="oldest"):
        if wallet in (event.json["debit"], event.json["credit"]):
            sign = "+" if wallet == event.json["credit"] else "-"
            print(f"{sign + str(event.amount):>8} {event.balance_after:>8}  {event.reference}")


if __name__ == "__main__":
    with Client() as ledger:
        wallets = {"buyer": BUYER, "seller": SELLER, "fees": FEES, "tax": TAX}
        ledger.open_wallets(wallets.values())
        ledger.issue(key=new_key(), to=BUYER, amount=20_000, reference="top-up")

        books, lamp, desk = Order(1, 10_000), Order(2, 5_000), Order(3, 4_000)
        for_books, for_lamp = check_out(ledger, books), check_out(ledger, lamp)
        check_out(ledger, desk)  # Declined, because the other two orders hold the money.

        payment = ship(ledger, books, for_books, price=8_000)  # One book was out of stock.
        call_off(ledger, lamp, for_lamp)
        take_back(ledger, books, payment, price=2_000)  # Another is sent back.

        for name, number in wallets.items():
            wallet = ledger.wallet(number)
            print(f"{name}: {wallet.final}, of which {wallet.held} held")
        print_statement(ledger, BUYER)
