"""A receiver lists a part of a payment as `complete`, so its firm pays out less than the payee was sent.

The hub is down, so the sender can spend only its hold of 1,000 of the 5,000. With --screened the part is held for review,
with --exact the amount is what must arrive, and with --old-sender the sender runs the previous release.
"""

import csv
import json
import sys
import tomllib
import urllib.request
from decimal import Decimal
from typing import Any

from firm import must, run
from operators import Network, Node, SetupError, link, need
from programs import PREVIOUS_RELEASE

SCREENED, EXACT, OLD_SENDER = "--screened" in sys.argv, "--exact" in sys.argv, "--old-sender" in sys.argv


def last_event(node: Node, kind: str, payment: str) -> Any:
    """The first that says that nothing more comes."""
    api = tomllib.loads(node.config.read_text())["api"]
    headers = {"Authorization": f"Bearer {api['admin_token']}"}
    request = urllib.request.Request(f"http://{api['listen']}/v1/events?after=start", headers=headers)
    with urllib.request.urlopen(request, timeout=10) as stream:
        events = (json.loads(line[len("data:") :]) for line in stream if line.startswith(b"data:"))
        ours = (event["data"] for event in events if event["type"] == kind and event["data"]["id"] == payment)
        return next(it for it in ours if it.get("closed") or it.get("is_arriving") is False)


def case(net: Network) -> tuple[bool, str, str]:
    hub, newest = net.hub("york", "USD:2"), net.binary
    net.binary = PREVIOUS_RELEASE if OLD_SENDER else newest
    a = net.node("a", hub, "10000 USD")
    net.binary = newest
    b = net.node("b", hub, "10000 USD")
    link(a, b, "1000 USD")
    need("a route", lambda: a.quote(b.address, "1"))
    order = {"to": b.address, "mode": "auto", "timeout_s": 3}
    whole = must(a, "POST", "/v1/accounts/main/payments", order | {"key": "whole", "amount": "1500"})
    if SCREENED:
        b.must("account", "screen", "main")
    hub.stop()
    amount = {"deliver": "5000", "amount": "5100"} if EXACT else {"amount": "5000"}
    part = must(a, "POST", "/v1/accounts/main/payments?wait_s=30", order | {"key": "part"} | amount)
    if [whole["state"], part["state"]] != ["complete", "partial"]:
        raise SetupError(f"the payments are {whole['state']} and {part['state']}")

    def extent(it: Any) -> tuple[object, object]:
        return it.get("short"), it.get("intended") and Decimal(it["intended"])

    seen, name = [], part["id"]
    if SCREENED:
        seen += [extent(b.get(f"/v1/accounts/main/reviews/{name}")), extent(last_event(b, "review", name))]
        shown = b.must("review", "list").out + b.must("review", "release", name).out
    else:
        shown = b.must("receipt", name).out * 2
    seen += [extent(b.get(f"/v1/accounts/main/receipts/{name}")), extent(last_event(b, "payment_received", name))]
    rows = csv.DictReader(b.must("export", "history", "--kind", "received").out.splitlines())
    listed = {row["key"]: (row["state"], row["tried"]) for row in rows}
    found = [it["received"]["id"] for it in b.get("/v1/accounts/main/history?kind=received&state=complete")["entries"]]

    # The release before names the whole amount only in pieces that go side by side.
    amounts = [Decimal(5000)]
    held = (
        all(short is True and intended in amounts for short, intended in seen)
        and listed[whole["id"]] == ("complete", "1500.00")
        and listed[name] in [("partial", f"{it:.2f}" if it else "") for it in amounts]
        and shown.count("fell short") == 2
        and found == [whole["id"]]
    )
    return held, f"{part['delivered']} of 5000 as `partial`", f"{seen}, and the export has {list(listed.values())}"


run(case)
