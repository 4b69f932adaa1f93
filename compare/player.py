"""Plays the steps of interfaces.py with `threads`, with `tasks`, or with a `tollgate` binary."""

import asyncio
import csv
import gc
import inspect
import json
import os
import subprocess
import sys
import tempfile
from collections.abc import AsyncGenerator, Callable, Generator, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import islice
from time import perf_counter
from typing import Any

import orjson
from harness import Result, run, words

from tollgate import AsyncClient, Client, Payment, TollgateError

Timed = tuple[float, Any]


def keywords(call: Result) -> Result:
    named = {{"from": "payer", "to": "payee"}.get(name, name): it for name, it in call.items()}
    if "legs" in call:
        named["legs"] = [(leg["to"], leg["amount"]) for leg in call["legs"]]
    return named


def prepare(ledger: Client | AsyncClient, op: str, call: Result) -> Callable[[], Any]:
    match op:
        case "batch" | "group":
            rows = [Payment(**keywords(row)) for row in call["transfers"]]
            return partial(getattr(ledger, op), rows)
        case "issue":
            return partial(ledger.issue, **call)
        case "lookup":
            return partial(ledger.lookup, **call, wait="safe")
        case "holds":
            return partial(ledger.holds, call["id"])
        case "statement":
            return partial(ledger.history, **call, order="oldest")
        case "events":
            return partial(ledger.events, wallet=call["id"], cursor="start")
        case "bound":
            return partial(ledger.set_bounds, **call)
    names = {"open": "open_wallets", "close": "close_wallet", "freeze": "set_frozen"}
    return partial(getattr(ledger, names.get(op, op)), **keywords(call))


def objects(call: Result, answer: Any) -> list[Result]:
    if answer is None or isinstance(answer, int):
        return [{"closed": True, **call} if answer is None else {"created_count": answer}]
    each = answer if isinstance(answer, list) else [answer]
    return [it if isinstance(it, dict) else vars(it) | {"json": None, "legs": None} for it in each]


def in_threads(calls: list[Callable[[], Any]], lanes: int) -> tuple[float, list[Timed]]:
    def timed(call: Callable[[], Any]) -> Timed:
        began, answer = perf_counter(), call()
        return perf_counter() - began, answer

    def lane() -> None:
        for index, call in left:
            results[index] = timed(call)

    left, began = iter(list(enumerate(calls))), perf_counter()
    results: list[Timed] = [(0, None)] * len(calls)
    with ThreadPoolExecutor(lanes) as pool:
        for each in [pool.submit(lane) for _ in range(lanes)]:
            each.result()
    return perf_counter() - began, results


def threads(ledger: Client, op: str, calls: list[Result], lanes: int) -> tuple[float, list[Timed]]:
    def finish(start: Callable[[], Any], count: int | None) -> Any:
        if isinstance(answer := start(), Generator):
            return list(islice((event for event in answer if event.id), count))
        return answer

    return in_threads(
        [partial(finish, prepare(ledger, op, it), it.get("count")) for it in calls], lanes
    )


async def tasks(
    ledger: AsyncClient, op: str, calls: list[Result], lanes: int
) -> tuple[float, list[Timed]]:
    async def collect(stream: AsyncGenerator[Any, Any], count: int | None) -> list[Any]:
        events = []
        async for event in stream:
            events += [event] if event.id else []
            if len(events) == count:
                await stream.aclose()
        return events

    async def lane() -> None:
        for index, start in left:
            began, it = perf_counter(), start()
            answer = await (
                collect(it, calls[index].get("count")) if inspect.isasyncgen(it) else it
            )
            results[index] = perf_counter() - began, answer

    left, began = enumerate([prepare(ledger, op, it) for it in calls]), perf_counter()
    results: list[Timed] = [(0, None)] * len(calls)
    await asyncio.gather(*(lane() for _ in range(lanes)))
    return perf_counter() - began, results


def flags(call: Result) -> Iterator[str]:
    for name, value in call.items():
        if name == "legs":
            yield from (f"--leg={leg['to']}:{leg['amount']}" for leg in value)
        elif name == "ids":
            yield from [f"{value[0]}-{value[-1]}"] if len(value) > 10 else map(str, value)
        elif value is True:
            yield f"--{name.replace('_', '-')}"
        else:
            yield str(value) if name == "id" else f"--{name.replace('_', '-')}={value}"


def command(binary: str, op: str, call: Result) -> list[Result]:
    def lines(*arguments: object) -> list[Result]:
        return [*map(orjson.loads, run(binary, *arguments, "--json").splitlines())]

    match op:
        case "batch":
            with tempfile.NamedTemporaryFile("w") as file:
                columns = ["key", "from", "to", "amount", "reference"]
                rows = csv.DictWriter(file, columns, extrasaction="ignore")
                rows.writeheader()
                rows.writerows(call["transfers"])
                file.flush()
                return lines(
                    "transfer", "--csv", file.name, "--key", call["transfers"][0]["key"], "--again"
                )
        case "group":
            members = ("{from}:{key},{to},{amount}".format_map(it) for it in call["transfers"])
            return lines("group", *members, "--tier", call["transfers"][0]["tier"])
        case "export":
            with tempfile.TemporaryDirectory() as dir:
                lines("export", dir)
                with open(f"{dir}/balances.csv") as balances:
                    pairs = [
                        (int(it["wallet"]), int(it["final"])) for it in csv.DictReader(balances)
                    ]
                return [{"id": id, "final": final} for id, final in sorted(pairs)]
        case "events":
            watch = words([binary, "watch", call["id"], "--from-start", "--json"])
            with subprocess.Popen(watch, stdout=subprocess.PIPE) as process:
                events = (it for it in map(orjson.loads, process.stdout or ()) if "id" in it)
                taken = list(islice(events, call["count"]))
                process.terminate()
                return taken
        case "freeze":
            return lines("wallet", "freeze" if call["frozen"] else "unfreeze", call["id"])
        case "statement":
            return lines("statement", call["id"], "--since", call["from_ms"])[1:-1]
        case "balance_at":
            period = ["--since", call["at_ms"], "--until", call["at_ms"] + 1]
            return [{"final": lines("statement", call["id"], *period)[-1]["balance"]}]
    return lines(*COMMANDS.get(op, op).split(), *flags(call))


COMMANDS = {
    "open": "wallet open",
    "close": "wallet close",
    "bound": "wallet bound",
    "wallet": "wallet show",
    "wallets": "wallet show",
    "history": "wallet history --limit=1000000000",
    "lookup": "lookup --wait=safe",
    "authorize": "hold authorize",
    "hold": "hold show",
    "holds": "hold list",
    "void": "hold void",
}


def commands(binary: str, op: str, calls: list[Result], lanes: int) -> tuple[float, list[Timed]]:
    if op == "freeze" and lanes > 1:
        span = calls[0] | {"id": f"{calls[0]['id']}-{calls[-1]['id']}"}
        seconds, ((_, wallets),) = commands(binary, op, [span], 1)
        return seconds, [(seconds, wallet) for wallet in wallets]
    return in_threads([partial(command, binary, op, call) for call in calls], lanes)


def main(interface: str) -> None:
    urls = os.environ.get("TOLLGATE_URL", "").split()
    blocking, awaited, loop = Client(urls), AsyncClient(urls), asyncio.new_event_loop()
    for step in map(json.loads, sys.stdin):
        gc.collect()
        if interface in ("threads", "tasks") and step["op"] == "export":
            print("null", flush=True)
            continue
        try:
            if interface == "threads":
                seconds, results = threads(blocking, **step)
            elif interface == "tasks":
                seconds, results = loop.run_until_complete(tasks(awaited, **step))
            else:
                seconds, results = commands(interface, **step)
        except TollgateError as error:
            print(json.dumps({"refused": error.code, "detail": error.detail}), flush=True)
            continue
        pairs = zip(step["calls"], results, strict=True)
        answers = [(took, objects(call, answer)) for call, (took, answer) in pairs]
        print(json.dumps({"seconds": seconds, "calls": answers}), flush=True)
        del results, pairs, answers
    loop.run_until_complete(awaited.close())


if __name__ == "__main__":
    main(sys.argv[1])
