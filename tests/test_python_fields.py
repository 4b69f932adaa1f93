"""Bug 680. Whatever the OpenAPI document says that a gateway sends, the Python client has."""

import httpx
import pytest
from conftest import PATIENCE_S

from tollgate import Event, Hold, Outcome, PastBalance, Run, TollgateError, Wallet

READERS = {
    "Event": Event.from_json,
    "Hold": Hold.from_json,
    "Outcome": Outcome.from_json,
    "PastBalance": PastBalance.from_json,
    "Problem": lambda json: TollgateError.from_json(json).problem,
    "Run": Run.from_json,
    "RunConflict": lambda json: TollgateError.from_json(json).problem,
    "StreamData": Event.from_json,
    "Wallet": Wallet.from_json,
}
# A call gives what these wrap, or a number, so a new field in one needs a decision.
WRAPPERS = {
    "BatchResults": {"results"},
    "Closed": {"id", "closed"},
    "History": {"events", "next", "opening_balance", "closing_balance", "complete"},
    "Holds": {"holds", "next"},
    "Opened": {"id", "count", "created", "created_count"},
    "Wallets": {"wallets"},
}
GIVEN_AS_JSON = {"Audit", "ClusterStatus"}
NEVER_GIVEN = {"FaultDone", "Machines", "Readiness", "Reverts"}


@pytest.fixture(scope="module")
def document(cluster):
    return httpx.get(f"{cluster.url}/openapi.json", timeout=PATIENCE_S).json()


def name_of(schema):
    return schema.get("$ref", "").split("/")[-1]


def variants(schemas, schema):
    """A value that has every field, and then for each field by its path, one that differs in it."""
    schema = schemas.get(name_of(schema), schema)
    if "anyOf" in schema:
        return variants(schemas, schema["anyOf"][0])
    if "items" in schema:
        full, others = variants(schemas, schema["items"])
        return [full], {path: [it] for path, it in others.items()}
    if "properties" not in schema:
        return (True, {"": False}) if "boolean" in schema["type"] else (1, {"": 2})
    fields = {name: variants(schemas, it) for name, it in schema["properties"].items()}
    full = {name: value for name, (value, _) in fields.items()}
    return full, {
        f".{name}{path}": full | {name: it}
        for name, (_, others) in fields.items()
        for path, it in others.items()
    }


@pytest.mark.parametrize("name", READERS)
def test_every_field_shows_in_what_a_call_gives(document, name):
    schemas, read = document["components"]["schemas"], READERS[name]
    for form in schemas[name].get("anyOf", [schemas[name]]):
        full, others = variants(schemas, form)
        if name == "StreamData":
            full, others = {"type": ""} | full, {k: {"type": ""} | v for k, v in others.items()}
        dropped = [path for path, it in others.items() if read(it) == read(full)]
        assert others and not dropped, dropped


def test_every_answer_is_accounted_for(document):
    fields = {k: set(v.get("properties", ())) for k, v in document["components"]["schemas"].items()}
    answers = {
        name_of(body.get("schema", {}))
        for operations in document["paths"].values()
        for operation in operations.values()
        for response in operation["responses"].values()
        for body in response.get("content", {}).values()
    }
    assert answers - {*READERS, *WRAPPERS, *GIVEN_AS_JSON, *NEVER_GIVEN} == {"", "WalletRead"}
    assert fields["WalletRead"] == fields["Wallet"] | fields["PastBalance"]
    assert {name: fields[name] for name in WRAPPERS} == WRAPPERS
