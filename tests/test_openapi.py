"""The OpenAPI document under a standard linter, and the forms in it that generators can use."""

import os
import subprocess

import httpx
import pytest
from conftest import PATIENCE_S, ROOT

TYPESCRIPT = ROOT / "clients/typescript"


def test_redocly_finds_no_error(cluster, tmp_path):
    document = tmp_path / "openapi.json"
    document.write_bytes(httpx.get(f"{cluster.url}/openapi.json", timeout=PATIENCE_S).content)
    env = os.environ | {"REDOCLY_TELEMETRY": "off", "REDOCLY_SUPPRESS_UPDATE_NOTICE": "true"}
    lint = [TYPESCRIPT / "node_modules/.bin/redocly", "lint", "--extends=recommended", document]
    subprocess.run(lint, env=env, check=True)


@pytest.fixture(scope="module")
def document(cluster):
    return httpx.get(f"{cluster.url}/openapi.json", timeout=PATIENCE_S).json()


def objects_in(value):
    """Every JSON object, at any depth."""
    if isinstance(value, dict):
        yield value
        value = list(value.values())
    for part in value if isinstance(value, list) else ():
        yield from objects_in(part)


def types_of(schema):
    type = schema.get("type")
    return type if isinstance(type, list) else [type]


def resolved(document, schema):
    return document["components"]["schemas"].get(schema.get("$ref", "").split("/")[-1], schema)


def forms_of(document, union):
    return [resolved(document, it) for it in union.get("anyOf", union.get("oneOf", ()))]


# Each rule below is one that a client of tests/generated/run has failed without.


def test_every_integer_has_64_bits(document):
    integers = [it for it in objects_in(document) if "integer" in types_of(it)]
    assert {it.get("format") for it in integers} == {"int64"}
    assert max(it.get("maximum", 0) for it in integers) < 2**63


def test_every_object_says_whether_it_may_gain_fields(document):
    objects = [it for it in objects_in(document) if "object" in types_of(it) and "properties" in it]
    assert objects and [it for it in objects if "additionalProperties" not in it] == []
    assert [it for it in objects_in(document) if "allOf" in it] == []


def test_every_parameter_has_one_type(document):
    parameters = [it for it in objects_in(document["paths"]) if "in" in it and "schema" in it]
    assert parameters
    assert [it for it in parameters if forms_of(document, resolved(document, it["schema"]))] == []


def test_no_two_enums_name_a_value_alike(document):
    enums = [it for it in document["components"]["schemas"].values() if "enum" in it]
    names = [name for it in enums for name in it.get("x-enum-varnames", it["enum"])]
    assert names and len(names) == len(set(names))


def test_no_union_fails_because_two_forms_fit(document):
    assert [it for it in objects_in(document) if "oneOf" in it] == []


def test_a_union_that_may_be_null_says_so_itself(document):
    for union in objects_in(document):
        forms = forms_of(document, union)
        assert {"type": "null"} not in forms or not any(forms_of(document, it) for it in forms), (
            union
        )


def test_the_objects_of_a_union_differ_in_the_type_of_a_field(document):
    def kind(field):
        return [field.get(it) for it in ("$ref", "type", "enum")]

    for union in objects_in(document):
        forms = [it.get("properties") for it in forms_of(document, union)]
        if forms and all(forms):
            kinds = {(name, str(kind(field))) for it in forms for name, field in it.items()}
            assert len(kinds) > len({name for name, _ in kinds}), union
