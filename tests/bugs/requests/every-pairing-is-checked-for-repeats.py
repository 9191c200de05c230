"""Plain, firm and exact payments, paid or waiting, are each repeated in every form, after the price has moved.

The control keeps the price still.
"""

from itertools import product
from typing import Any

from firm import must, open_account
from frame import run
from operators import Network, SetupError, need
from remitting import Remitting
from staffed import staff

KINDS = ("plain", "firm", "exact")
AMINA = "/v1/accounts/amina"


def case(net: Network, control: bool) -> tuple[bool, str]:
    it = Remitting(net)

    def send(kind: str, to: str, key: str, name: str) -> str:
        order: dict[str, Any] = {"key": key, "to": to, "amount": "20", "payee": {"name": name}}
        if kind == "firm":
            need("a firm quote", lambda: it.sender.api("POST", f"{AMINA}/quotes", order)[0] == 200, 60)
            order["quote"] = must(it.sender, "GET", f"{AMINA}/quotes/{key}")["id"]
        if kind == "exact":
            order["deliver"] = "2400"
        answer = it.sender.insist("POST", f"{AMINA}/payments", order | {"mode": "atomic", "repeat_check": {}})[1]
        return str(answer["error"]["code"] if "error" in answer else answer["state"])

    need("a quote", lambda: it.way.quote("1"), 60)
    receivers = {}
    for state in ("complete", "awaits_approval"):
        if state == "awaits_approval":
            staff(it.sender)
        for kind in KINDS:
            name = f"{kind}-{state}"
            receivers[name], _ = open_account(it.receiver, name, method="KES@york")
            if (first := send(kind, receivers[name], name, "Bruno Otieno")) != state:
                raise SetupError(f"{name} got {first}")
    if not control:
        before = it.way.quote("1")
        it.way.feed.prices = '{"KES": "0.008008"}'
        need("the price to move", lambda: (it.way.quote("1") or before) < before, 60)
    seen = {
        f"{kind} after {first}": send(kind, to, f"{first}-{kind}", "OTIENO, Brúno")
        for (first, to), kind in product(receivers.items(), KINDS)
    }
    passed = {pair: answer for pair, answer in seen.items() if answer != "possible_repeat"}
    return not passed, f"expected possible_repeat for all {len(seen)} pairings; saw these pass: {passed}"


run(case)
