"""Holds a record against the promises. It reads the record and nothing else."""

import gc
import json
import re
from collections import Counter

from .history import History
from .loss import forget
from .rules import RULES
from .splits import take_apart

SHOWN_PER_RULE = 3


def read(path):
    # Judging makes millions of objects and no cycles, and the collector would double its time.
    gc.disable()
    with open(path) as file:
        return forget(take_apart([json.loads(line) for line in file]))


def report(lines):
    """Prints what happened and each rule's verdict. Returns whether there was no breach."""
    history = History(lines)
    describe(history)
    print(f"\n{'':5}{'rule':30}{'verdict':15}{'checked':>8}{'exercised':>10}  by")
    breaches, idle = [], []
    for rule in sorted(RULES.values(), key=lambda rule: (rule.promise[0] != "P", int(re.sub(r"\D", "", rule.promise)))):
        tally = rule.apply(history)
        verdict = (
            f"{len(tally.breaches)} BREACHES" if tally.breaches else "held" if tally.exercised else "NOT EXERCISED"
        )
        print(f"{rule.promise:5}{rule.name:30}{verdict:15}{tally.checked:8}{tally.exercised:10}  {rule.exercised_by}")
        breaches += [(rule, breach) for breach in tally.breaches[:SHOWN_PER_RULE]]
        idle += [] if tally.exercised or tally.breaches else [rule.name]
    for rule, (why, evidence) in breaches:
        print(f"\nBREACH of {rule.promise}, {rule.name}: {why}")
        for item in evidence:
            print("   ", json.dumps(item)[:900])
    print(f"\n{'BREACHED' if breaches else 'No breach'}. Not exercised: {', '.join(idle) or 'none'}.")
    return not breaches


def describe(history):
    transfers, sends = history.transfers.values(), history.lines["send"]
    counts = {
        "lines": Counter({kind: len(lines) for kind, lines in history.lines.items()}),
        "faults": Counter(
            [line["name"] for line in history.lines["fault"]] + [d["how"] for d in history.lines["disk"]]
        ),
        "answers": Counter(call["body"].get("code") or call["body"].get("status", "none came") for call in sends),
        "downgrades": Counter(filter(None, (call["body"].get("downgraded") for call in sends))),
        "outcomes": Counter(f"{t.outcome or 'never happened'} {t.reason or ''}".strip() for t in transfers),
        "terms": Counter({f"shard {shard}": len(terms) for shard, terms in history.terms.items()}),
    }
    if loaded := [call["sent"] for call in sends if call["kind"] == "payment" and call["sent"] < history.at_rest]:
        print(f"rate: {len(loaded) / max(1, max(loaded) - min(loaded)):.0f} payments and legs sent a second")
    for title, counter in counts.items():
        print(f"{title}: {', '.join(f'{count} {name}' for name, count in counter.most_common() if count) or 'none'}")
