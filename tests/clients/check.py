"""Starts two nodes, generates the clients in the folder that is named, and has each pay. `run` installs the tools."""

import json
import os
import shutil
import subprocess
import sys
import tomllib
import urllib.request
from decimal import Decimal
from pathlib import Path
from typing import Any

from jsonschema import Draft202012Validator
from operators import DIRECT, network
from remit import check_example

HERE, WORK = Path(__file__).resolve().parent, Path(sys.argv[1])


def call(*command: str | Path, **environment: str) -> None:
    subprocess.run(command, cwd=WORK, env=os.environ | environment, check=True)


def events(url: str, token: str) -> list[Any]:
    """The history so far, and the notices."""
    request = urllib.request.Request(f"{url}/v1/events?after=start", headers={"Authorization": f"Bearer {token}"})
    found = []
    with DIRECT.open(request, timeout=1) as stream:
        try:
            for line in stream:
                found += [json.loads(line[5:])] if line.startswith(b"data:") else []
        except TimeoutError:
            pass
    return found


with network() as net:
    payer, payee = net.line(2)
    api, document = tomllib.loads(payer.config.read_text())["api"], payer.get("/v1/openapi.json")
    (WORK / "openapi.json").write_text(json.dumps(document))
    call("openapi-spec-validator", "openapi.json")

    generate = ["generate", "--path=openapi.json", "--meta=none", "--output-path=tallow_client"]
    shutil.rmtree(WORK / "tallow_client", ignore_errors=True)
    call("openapi-python-client", *generate, "--fail-on-warning", "--config", HERE / "generator.json")
    call("openapi-typescript", "openapi.json", "--default-non-nullable=false", "--output=schema.d.ts")
    shutil.copy(HERE / "pay.ts", WORK)
    call("tsc", "--strict", "--skipLibCheck", "--module", "nodenext", "--target", "es2022", "pay.ts")

    arguments = [url := f"http://{api['listen']}", api["admin_token"], payee.address]
    for command, amount in (([sys.executable, HERE / "pay.py"], "12.50"), (["node", "pay.js"], "7.25")):
        before = payee.balance()
        call(*command, *arguments, amount, PYTHONPATH=str(WORK), NO_PROXY="*")
        assert payee.balance() - before == Decimal(amount), f"{command[1]} paid {payee.balance() - before}"

    told = events(url, api["admin_token"])
    for event in told:
        Draft202012Validator(document | {"$ref": "#/components/schemas/Event"}).validate(event)
    assert {"payment_finished", "credit", "peer_up"} <= {event["type"] for event in told}, told
    print(f"the document is valid, both clients paid once, and {len(told)} events fit their schema")

with network() as net:
    check_example(net, WORK)
