"""Requests that say more than a route takes, or are written as editors save them."""

import codecs
import json

from .caller import alone, expect, new_key

UNKNOWN_QUERIES = ["dry_run=true", "dry_run", "=1", "&dry_run=1", "%64ry_run=1", "%ff=1", "Wait=safe", "ids[]=1"]


def expect_refused(it, method, path, body):
    answer = it.send(method, path, body)
    assert answer.status == 422, f"{method} {path} with {body} got {answer.status}"
    expect(json.load(answer), code="invalid_input")


@alone("D86")
def no_route_ignores_a_parameter_or_a_field(it):
    payer, payee, unopened = it.wallet(0, 100), it.wallet(1), 999_999
    paid, payment = it.pay(payer, it.wallet(2), 1), it.payment(payer, payee, 1)
    bodies = {
        "/v1/wallets": {"id": unopened},
        "/v1/transfers": payment,
        "/v1/transfers/cancel": payment,
        "/v1/transfers/batch": {"transfers": [payment]},
        "/v1/issues": {"key": new_key(), "to": payee, "amount": 1},
        "/v1/redemptions": {"key": new_key(), "from": payer, "amount": 1},
        "/v1/holds": {"key": new_key(), "from": payer, "amount": 1},
        "/v1/runs": {"name": new_key(), "rows": [{"from": payer, "to": payee, "amount": 1}]},
        "/v1/wallets/{id}": {"frozen": True},
    }
    for route, operations in it.ask("GET", "/openapi.json")["paths"].items():
        path = route.replace("{id}", str(payee) if "wallets" in route else paid["id"]).replace("{name}", "may")
        for method, operation in operations.items():
            method, body = method.upper(), bodies[route] if "requestBody" in operation else None
            required = "ids=1&" if (method, route) == ("GET", "/v1/wallets") else ""
            for query in UNKNOWN_QUERIES:
                expect_refused(it, method, f"{path}?{required}{query}", body)
            unknown = "dryrun" if route == "/v1/runs" else "dry_run"
            expect_refused(it, method, f"{path}?{required}", (body or {}) | {unknown: True})
    (row,) = it.ask("POST", "/v1/transfers/batch", {"transfers": [payment | {"dry_run": True}]})["results"]
    expect(row, code="invalid_input", effect="none")
    wallets = it.ask("GET", f"/v1/wallets?ids={payer},{unopened},{payee}")["wallets"]
    assert [each and (each["final"], each["closed"]) for each in wallets] == [(99, False), None, (0, False)], wallets
    # So it was only what had been added that was refused.
    for route, body in bodies.items():
        method = "PATCH" if "{id}" in route else "POST"
        assert it.send(method, route.format(id=payee), body).status == 200, route


@alone("D87")
def a_body_is_read_as_an_editor_saves_it(it):
    payer = it.wallet(0, 100)
    text = json.dumps(it.payment(payer, it.wallet(1), 1), indent=1).replace("\n", "\r\n")
    for saved in (text.encode("utf-8-sig"), text.encode("utf-16"), codecs.BOM_UTF16_BE + text.encode("utf-16-be")):
        expect(it.ask("POST", "/v1/transfers", saved), status="completed")
    expect(it.ask("POST", "/v1/transfers", text.replace('"', "\u201c").encode()), code="malformed_json", effect="none")
    expect(it.ask("GET", f"/v1/wallets/{payer}"), final=99)


@alone("D88")
def a_read_is_not_cached_and_takes_no_other_wallets_cursor(it):
    payer, payee = it.wallet(0, 100), it.wallet(0)
    paid, path = it.pay(payer, payee, 1), f"/v1/wallets/{payer}"
    for read in (path, f"{path}/history", f"/v1/wallets?ids={payer}", f"/v1/transfers/{paid['id']}", "/v1/wallets/77"):
        assert it.send("GET", read).headers["Cache-Control"] == "no-store", read
    cursor = it.ask("GET", f"{path}/history?limit=1")["next"]
    expect(it.ask("GET", f"/v1/wallets/{payee}/history?cursor={cursor}"), code="invalid_cursor")
    ids = [payee, 77, payer, payer] * 250
    wallets = it.ask("GET", many := f"/v1/wallets?ids={','.join(map(str, ids))}")["wallets"]
    assert [each and each["final"] for each in wallets] == [1, None, 99, 99] * 250
    expect(it.ask("GET", f"{many},1"), code="batch_too_large")
