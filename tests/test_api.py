"""The API against its OpenAPI document, and against its guide."""

import json
import re

import httpx
from conftest import PATIENCE_S, ROOT

CHECKS = [
    "not_a_server_error",
    "status_code_conformance",
    "content_type_conformance",
    "response_schema_conformance",
    "unsupported_method",
]


def test_the_guides_commands_work_and_answer_with_the_fields_shown(dev):
    guide = (ROOT / "docs/api.md").read_text().replace("127.0.0.1:7400", dev.url)
    blocks = re.findall(r"```sh\n(.*?)```(?:\n```json\n(.*?)```)?", guide, re.S)
    assert len(blocks) >= 5
    for commands, shown in blocks:
        script = commands.replace("curl -s", "curl -s --fail-with-body -w '\\n'")
        answers = dev.run("bash", "-ec", script).splitlines()
        assert not any('"code"' in answer or '"rejected"' in answer for answer in answers), answers
        if shown:
            assert list(json.loads(answers[-1])) == list(json.loads(shown))


def test_schemathesis_finds_no_server_error_and_no_answer_off_the_schema(dev):
    # With funded wallets at the small numbers that it likes, some of its transfers go through.
    ledger = dev.client()
    ledger.open_wallets(range(1, 20))
    for wallet in range(1, 10):
        ledger.issue(key="seed", to=wallet, amount=10**9)
    report = dev.run(
        "schemathesis",
        "run",
        f"{dev.url}/openapi.json",
        f"--checks={','.join(CHECKS)}",
        "--max-examples=100",
        f"--request-timeout={PATIENCE_S}",
        # A stream never ends, and after a fault a 503 would be right.
        "--exclude-path=/v1/events",
        "--exclude-path=/v1/faults",
        "--suppress-health-check=all",
    )
    print(report)
    assert httpx.post(f"{dev.url}/v1/checkpoints", timeout=PATIENCE_S).json()["balanced"]
