"""The rest of the API's contract: streams, history, errors, numbers and refusals."""

from collections import defaultdict

from ..history import OTHER_EVENTS, number
from .rule import rule

LARGEST_SAFE = 2**53 - 1
# The fields of events that the last release's gateways do not give.
ADDED_FIELDS = {"expires_in_ms"}


def by_wallet(history):
    """Each wallet's events, as [number, ID]. A payee hears of a credit or a revert; the rest are the payer's."""
    places = defaultdict(list)
    for shard, log in history.logs.items():
        for body in (event.body for event in log if event.body["type"] not in OTHER_EVENTS):
            payee = body["to"] if body["type"] == "reverted" else body["credit"]
            for wallet in {number(payee), number(body["from"] or body["to"])} - {None}:
                if history.shard(wallet) == shard:
                    places[wallet].append([body["number"], body["id"]])
    return places


def first_difference(these, those):
    pairs = zip([*these, None], [*those, None])
    return next((f"{this} where {that} belongs" for this, that in pairs if this != that), None)


@rule("F9", "resumptions from a cursor")
def streams_resume_exactly(history, check):
    """What readers were told at the time, across reconnections, is what is replayed at the end."""
    live = defaultdict(list)
    for line in history.readers["live"]:
        live[line["event"]["shard"]].append(line["event"])
    differences = []
    spans_releases = any(line["name"] == "upgrade_further" for line in history.lines["fault"])
    for shard, log in history.logs.items():
        replayed, numbers = [event.body for event in log], [event.body["number"] for event in log]
        # Only a new term can come after the marks at which the replay stopped.
        while len(live[shard]) > len(replayed) and live[shard][-1]["type"] == "term":
            live[shard].pop()
        if spans_releases:
            # An added field may be missing, and must be right where it is there.
            for place, (told, later) in enumerate(zip(live[shard], replayed)):
                live[shard][place] = {name: later[name] for name in ADDED_FIELDS & later.keys()} | told
        differences += [first_difference(live[shard], replayed)]
        differences += [first_difference(numbers, range(numbers[0], numbers[0] + len(numbers)))]
    heard = [
        [line["event"]["number"], line["event"]["id"]] for line in history.readers["wallet"] if "id" in line["event"]
    ]
    differences += [first_difference(heard, by_wallet(history)[history.header["watched"]])]
    for difference in differences:
        check(not difference, difference, telling=False)
    for _ in {(line["reader"], line["connection"]) for line in history.lines["event"] if line["connection"]}:
        check(True, "the comparisons above span it")


@rule("F9", "streams of one wallet that began far behind")
def late_streams_skip_nothing(history, check):
    """Such a stream has its wallet's events and every term of its shard."""
    places = by_wallet(history)
    for name in (name for name in history.readers if name.startswith("late ")):
        wallet, heard = int(name.split()[1]), [line["event"]["number"] for line in history.readers[name]]
        numbers = [number for number, _ in places[wallet]]
        terms = [term["number"] for term in history.terms[history.shard(wallet)] if term["number"] < numbers[-1]]
        difference = first_difference(heard, sorted(numbers + terms))
        check(not difference, f"wallet {wallet}: {difference}")


@rule("F9", "wallets that have a history", needs_memory=True)
def history_matches_stream(history, check):
    places = by_wallet(history)
    for line in history.lines["history"]:
        difference = first_difference(line["events"][::-1], places[line["wallet"]])
        check(not difference, f"wallet {line['wallet']} has {difference}", telling=line["events"])


@rule("F3", "errors", needs_whole=False)
def errors_are_problems(history, check):
    for call in (call for lines in history.lines.values() for call in lines if "sent" in call and "type" in call):
        body = call["body"]
        formed = call["type"] == "application/problem+json" and body.get("code") and body.get("status") == call["code"]
        retriable = call["code"] not in (429, 503) or call["retry_after"]
        effects = {"unavailable": ["unknown"], "funds_pending": ["none"]}.get(body.get("code"), ["none", "unknown"])
        check(formed and retriable and (call["line"] != "send" or body.get("effect") in effects), "malformed", call)


@rule("F10", "answers with a number above 2^53", needs_whole=False)
def numbers_keep_digits(history, check):
    for call in history.answered("send") + history.answered("read") + history.answered("audit"):
        values = [value for name, value in call["body"].items() if name not in ("key", "ticket")]
        large = [value for value in values if isinstance(value, str) and value.isdigit()]
        small = all(isinstance(v, int) and v <= LARGEST_SAFE for v in values if isinstance(v, (int, float)))
        check(
            small and all(int(value) > LARGEST_SAFE for value in large),
            "a number has the wrong form",
            call,
            telling=large,
        )


@rule("F23", "hints with a tentative answer, whose term's leader a status showed", needs_whole=False)
def hints_name_the_leader(history, check):
    machines = sum((line["machines"] for line in history.lines["added"]), history.header["cluster"]["machines"])
    gateways = {machine["name"]: f"{machine['host']}:{machine['gateway_port']}" for machine in machines}
    leaders = defaultdict(set)
    for shard in (s for call in history.answered("status") for s in call["body"]["shards"] if s["leader"] is not None):
        leaders[shard["shard"], shard["term"]].add(gateways[shard["replicas"][shard["leader"]]["machine"]])
    for call in history.answered("send") + history.answered("lookup") + history.answered("read"):
        if "hint" in call:
            shard = history.shard(int(str(call["body"]["id"]).partition(":")[0]))
            led = call["line"] == "send" and leaders.get((shard, call["body"]["term"]))
            hints = [f"{gateway}; shard={shard}; shards={history.shards}" for gateway in led or gateways.values()]
            check(call["hint"] in hints, f"it should be one of {hints}", call, telling=led)
    for (shard, term), shown in leaders.items():
        check(len(shown) == 1, f"term {term} of shard {shard} was shown with the leaders {shown}", telling=False)
    hinted = defaultdict(set)
    for call in (call for call in history.answered("send") if "hint" in call and call["body"]["term"]):
        hinted[history.shard(int(call["body"]["from"])), call["body"]["term"]].add(call["hint"])
    for (shard, term), hints in hinted.items():
        check(len(hints) == 1, f"term {term} of shard {shard} had the hints {hints}", telling=False)


def check_probes(history, check, topic):
    for call in (call for call in history.lines["probe"] if call["topic"] == topic):
        check(call["body"].get("code") == call["expect"], f"it should be {call['expect']}", call)


@rule("F10", "bad or oversized requests", needs_whole=False)
def bad_input_is_refused(history, check):
    check_probes(history, check, "input")


@rule("F11", "altered or borrowed tickets", needs_whole=False, needs_memory=True)
def tickets_are_sealed(history, check):
    check_probes(history, check, "ticket")


@rule("F12", "requests with a missing, false, narrow or revoked token", needs_whole=False)
def tokens_are_checked(history, check):
    check_probes(history, check, "token")
