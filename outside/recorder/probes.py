"""Requests that must be refused. Each is recorded with the code that the documents give for it."""

from .api import CALL_LIMIT_S, insist


async def probe(api, topic, expect, method, path, body=None, token=None, key=None):
    call = await insist(
        lambda: api.exchange(method, path, body, token, CALL_LIMIT_S, key),
        lambda call: call["code"] not in (None, 429, 503),
    )
    api.record.write("probe", topic=topic, expect=expect, path=path, **call)


async def bad_requests(api, load):
    payer, payee = load.wallets.rich[:2]
    payment = load.payment(payer, payee)
    for change in ({"amount": 1.0}, {"amount": 0}, {"amount": 2**64}, {"key": "a b"}, {"key": "k" * 65}, {"memo": 1}):
        await probe(api, "input", "invalid_input", "POST", "/v1/transfers", {**payment, **change})
    await probe(api, "input", "invalid_input", "POST", "/v1/transfers", {**payment, "reference": "€" * 43})
    leg = {"to": payee, "amount": 1}
    for legs in ([], [leg] * 17, [leg, {**leg, "to": payer}], [leg, {**leg, "amount": 2**64 - 1}]):
        await probe(api, "input", "invalid_input", "POST", "/v1/transfers", {**load.split(payer, {}), "legs": legs})
    for after in (["no-wallet"], [f"{payee}:k{n}" for n in range(9)]):
        await probe(api, "input", "invalid_input", "POST", "/v1/transfers", {**payment, "after": after})
    await probe(api, "input", "invalid_input", "POST", "/v1/transfers", {"from": payer, "to": payee, "amount": 1})
    await probe(api, "input", "invalid_input", "POST", "/v1/transfers", payment, key="another")
    await probe(api, "input", "invalid_input", "POST", "/v1/transfers/batch", [payment], key="another")
    await probe(api, "input", "batch_too_large", "POST", "/v1/transfers/batch", [payment] * 10_001)
    await probe(api, "input", "wallet_not_empty", "DELETE", f"/v1/wallets/{payer}")


async def bad_token(api, load, token, expect):
    payer, payee = load.wallets.rich[:2]
    await probe(api, "token", expect, "POST", "/v1/transfers", load.payment(payer, payee), token)
    await probe(api, "token", expect, "POST", "/v1/issues", {"key": "stolen", "to": payer, "amount": 1}, token)
    await probe(api, "token", expect, "POST", "/v1/checkpoints", token=token)
    if expect == "unauthenticated":
        for wallet in load.wallets.rich[: load.shards]:
            await probe(api, "token", expect, "GET", f"/v1/wallets/{wallet}", token=token)


async def bad_tickets(api, load):
    tickets = [(id, ticket) for id, ticket in load.tickets.items() if ticket]
    for id, ticket in api.rng.sample(tickets, min(len(tickets), 20)):
        # Not the last character, some of whose bits may be padding.
        at = api.rng.randrange(len(ticket) - 1)
        altered = ticket[:at] + ("B" if ticket[at] == "A" else "A") + ticket[at + 1 :]
        await probe(api, "ticket", "invalid_ticket", "GET", f"/v1/transfers/{id}?ticket={altered}")
        await probe(api, "ticket", "invalid_ticket", "GET", f"/v1/transfers/{id}-other?ticket={ticket}")
