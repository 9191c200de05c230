"""Keeps a maker hedged and funded, by its node's events alone. See docs/guides/treasury.md.

    treasurer.py BANK

TALLOW_URL and TALLOW_TOKEN name the node. BANK is your own program, which does each of these once for each KEY:

    BANK buy|sell KEY AMOUNT ASSET    trades against the maker's unit, and prints the price
    BANK deposit KEY AMOUNT METHOD    pays into the node's account at that hub
"""

import json
import os
import subprocess
import sys
import time
from http.client import HTTPException, HTTPResponse
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen

CURSOR = Path("treasurer.cursor")


def call(path: str, body: dict[str, str] | None = None) -> HTTPResponse:
    headers = {"Authorization": f"Bearer {os.environ['TALLOW_TOKEN']}"}
    data = json.dumps(body).encode() if body else None
    answer: HTTPResponse = urlopen(Request(os.environ["TALLOW_URL"] + path, data, headers), timeout=60)
    return answer


def bank(*words: str) -> str:
    return subprocess.check_output([sys.argv[1], *words], text=True).strip()


def act(due: dict[str, Any]) -> None:
    """Everything goes under the warning's key, so one that comes twice is acted on once."""
    key, action, amount = due["key"], due["action"], due["amount"]
    print(action, amount, due.get("method") or due["asset"], flush=True)
    try:
        if action == "deposit":
            bank(action, key, amount, due["method"])
        elif action == "withdraw":
            call(f"/v1/capital/{due['method']}/withdrawals", {"key": key, "amount": amount})
        else:
            hedge = {"key": key, "side": action, "amount": amount, "asset": due["asset"]}
            call("/v1/maker/hedges", hedge | {"price": bank(action, key, amount, due["asset"])})
    except HTTPError as error:
        if error.code >= 500 or error.code == 429:
            raise
        print(f"The node refused {key}, so a person must look: {error.read().decode()}", file=sys.stderr)


def follow() -> None:
    cursor = CURSOR.read_text() if CURSOR.exists() else ""
    for line in map(bytes.decode, call(f"/v1/events?after={cursor}" if cursor else "/v1/events")):
        field, _, value = line.strip().partition(": ")
        if not line.endswith("\n"):
            return
        if field == "id":
            cursor = value
        elif field == "data" and (event := json.loads(value))["type"] in ("hedge_due", "rebalance_due"):
            act(event["data"])
        elif not field:
            CURSOR.with_suffix(".new").write_text(cursor)
            CURSOR.with_suffix(".new").replace(CURSOR)


while True:
    try:
        follow()
    except (OSError, HTTPException, subprocess.CalledProcessError) as error:
        print(f"Trying again: {error}", file=sys.stderr)
    time.sleep(0.5)
