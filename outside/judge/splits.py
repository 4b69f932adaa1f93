"""Rewrites a record so that each leg of a payment is a payment of its own, as it is in events.

The promises hold for each leg, so every rule then applies to each. An answer about a whole payment
is also kept as it came, as a line of the kind `whole`.
"""


def take_apart(lines):
    (header,) = (line for line in lines if line["line"] == "header")
    may_refuse = {*header["unopened"], *header["closing"]}
    payees = {}  # by the ID of each payment that has legs. No wallet is there twice, and at most one may refuse.
    for request in (line["request"] for line in lines if line["line"] == "send" and "legs" in line["request"]):
        payees.setdefault(f"{request['from']}:{request['key']}", [leg["to"] for leg in request["legs"]])

    def bringing(id, wallet):
        """The leg by which that transfer can bring the wallet money: the one that pays it, or that comes back."""
        wanted = may_refuse if id.startswith(f"{wallet}:") else {int(wallet)}
        return next((f"{id}~{n}" for n, payee in enumerate(payees.get(id, [])) if payee in wanted), id)

    def name_legs(body, wallet):
        for name in {"depends_on", "after"} & body.keys():
            body[name] = [bringing(id, wallet) for id in body[name]]
        if body.get("caused_by"):
            body["caused_by"] = bringing(body["caused_by"], wallet)

    parts = []
    for line in lines:
        for body in (line[name] for name in ("request", "body", "event") if isinstance(line.get(name), dict)):
            name_legs(body, body.get("from") or line.get("wallet"))
        if line["line"] == "send" and "legs" in line["request"]:
            count = len(line["request"]["legs"])
        elif line["line"] == "lookup" and line["id"] in payees:
            count = len(payees[line["id"]])
        else:
            parts.append(line)
            continue
        parts += [{**line, "line": "whole"}, *(about_leg(line, n) for n in range(count))]
    return parts


def about_leg(call, n):
    call = {**call, "body": dict(call["body"])}
    if "request" in call:
        request = dict(call["request"])
        legs = request.pop("legs")
        total = sum(leg["amount"] for leg in legs)
        call["request"] = {**request, **legs[n], "key": f"{request['key']}~{n}", "total": total}
    else:
        call["id"] += f"~{n}"
    if call["code"] == 200:
        call["body"].update(call["body"].pop("legs")[n])
    return call
