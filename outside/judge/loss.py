"""What a record still proves after a restore or an override, which may lose commits."""

CALLS = ("send", "close", "hold")


def forget(lines):
    """Returns the record as if the answers that the loss has made void had never come.

    The requests stay, since each may have happened. So every rule still applies: whatever is left of the
    old history, and all that came after, must be one history in which no key has paid twice.
    """
    place = next((n for n, line in enumerate(lines) if line["line"] == "loss"), None)
    if place is None:
        return lines
    kept = [line for line in lines[:place] if line["line"] == "header" or line["line"] in CALLS]
    for line in kept:
        is_void = line["line"] in CALLS and line["answered"] >= lines[place]["kept_until"]
        if is_void or line.get("body", {}).get("status") == "tentative":
            line.update(code=None, body={})
            for name in ("hint", "type", "retry_after"):
                line.pop(name, None)
    return kept + lines[place:]
