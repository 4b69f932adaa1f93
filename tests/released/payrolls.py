"""Payrolls that a release has finished, or has left half paid with their money held."""

from tollgate import new_key

from .cluster import wait_until
from .record import SHARDS, Json, Record
from .write import NEW, SHAPE, Writer

PAYEES = range(1000, 1060)
FUNDS = 1_000_000


def write_payrolls(writer: Writer, needs_names: bool) -> Record:
    """Leaves a dev cluster and a file for each payroll. Each payroll has a payer of its own."""
    cluster, payrolls = writer.cluster, writer.record.payrolls
    cluster.dev(*SHAPE, *NEW, "--machines=3", "--set=simulated_rtt_us=100000")
    writer.call("POST", "/v1/wallets", {"ids": list(PAYEES)})
    for kills in [0, 1, 2]:
        for name in [f"salaries-{kills}", new_key(), None]:
            payrolls.append(write_payroll(writer, 100 + len(payrolls), name, kills, needs_names))
        # So few receipts are then under way at once that a run can be killed in the middle.
        cluster.run("set", "window=1")
    cluster.run("set", "--reset", "window")
    writer.record.issued = writer.call("POST", "/v1/checkpoints")["issued"]
    writer.stop()
    cluster.change_settings(simulated_rtt_us=0)
    return writer.record


def write_payroll(
    writer: Writer, payer: int, name: str | None, kills: int, needs_name: bool
) -> Json:
    """Without a `name`, the rows have keys. A run after a killed one takes over its hold."""
    amounts = {payee: payer * 10 + payee % 7 for payee in PAYEES if (payee - payer) % SHARDS == 1}
    lines = ["to,amount,reference" + ("" if name else ",key")]
    for payee, amount in amounts.items():
        lines.append(f"{payee},{amount},January" + ("" if name else f",pay-jan-{payee}"))
    file, total = f"payroll-{payer}.csv", sum(amounts.values())
    (writer.cluster.folder / file).write_text("\n".join(lines) + "\n")
    arguments = ["transfer", f"--csv={file}", f"--from={payer}", "--hold-for=365d"]
    arguments += [f"--key={name}"] if name else [f"--key=payroll-{payer}"] * needs_name

    def spent() -> int:
        return int(FUNDS - writer.call("GET", f"/v1/wallets/{payer}")["final"])

    def pay_some() -> None:
        before = spent()
        writer.cluster.kill_command(arguments, once=lambda: spent() > before)

    writer.call("POST", "/v1/wallets", {"id": payer})
    writer.call("POST", "/v1/issues", {"key": new_key(), "to": payer, "amount": FUNDS})
    for _ in range(kills):
        pay_some()
    if not kills:
        writer.cluster.run(*arguments)
    wait_until("no row is under way", lambda: not writer.call("POST", "/v1/checkpoints")["escrow"])
    held = writer.call("GET", f"/v1/wallets/{payer}")["held"]
    assert spent() > 0 and (held > 0) == (kills > 0) and spent() + held >= total
    return {"arguments": arguments, "payer": payer, "total": total, "paid": spent()}
