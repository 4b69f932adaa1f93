"""The OpenAPI document under a standard linter."""

import os
import subprocess

import httpx
from conftest import PATIENCE_S, ROOT

TYPESCRIPT = ROOT / "clients/typescript"


def test_redocly_finds_no_error(cluster, tmp_path):
    document = tmp_path / "openapi.json"
    document.write_bytes(httpx.get(f"{cluster.url}/openapi.json", timeout=PATIENCE_S).content)
    env = os.environ | {"REDOCLY_TELEMETRY": "off", "REDOCLY_SUPPRESS_UPDATE_NOTICE": "true"}
    lint = [TYPESCRIPT / "node_modules/.bin/redocly", "lint", "--extends=recommended", document]
    subprocess.run(lint, env=env, check=True)
