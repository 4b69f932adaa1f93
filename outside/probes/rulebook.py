"""Rules for a probe's own record. Each has forged records, which it must catch in every run."""

import json
import pickle
from collections.abc import Callable
from pathlib import Path


class Rulebook:
    def __init__(self) -> None:
        self.forgeries: dict[Callable, list[Callable]] = {}

    def forges(self, rule: Callable) -> Callable:
        return self.forgeries.setdefault(rule, []).append

    def judge(self, record: dict, folder: Path) -> None:
        (folder / "record.jsonl").write_text(json.dumps(record))
        for rule in self.forgeries:
            rule(record)
        original = pickle.dumps(record)
        for rule, forgeries in self.forgeries.items():
            for forge in forgeries:
                forge(forged := pickle.loads(original))
                try:
                    rule(forged)
                except AssertionError:
                    continue
                raise AssertionError(f"{rule.__name__} missed that {forge.__name__}")
