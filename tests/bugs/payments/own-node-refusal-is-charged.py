"""A payment between two accounts of one node counts what the node itself refused as in doubt, and a charge takes it.

The receiving account is at its ceiling, so the payment stays pending, and the operator abandons it with `--charge`.
With --restart the node restarts first. With --control it is abandoned without `--charge` first.
"""

import sys

from frame import run
from operators import Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    a.put("/v1/accounts/full", {"method": "USD@york", "ceiling": "10"})
    order = {"key": "rent", "to": a.get("/v1/accounts/full")["address"], "amount": "400", "timeout_s": 600}
    a.insist("POST", "/v1/accounts/main/payments?wait_s=1", order)
    path = "/v1/accounts/main/payments/rent"
    need("a refusal", lambda: a.get(path)["state"] == "pending" and a.get(path)["attempts"] > 0)
    if "--restart" in sys.argv:
        a.restart()
    if control:
        a.run("payment", "rent", "--abandon")
        need("its end", lambda: a.get(path)["state"] == "failed")
    # It is refused in the moment for which a try is under way.
    need("the charge", lambda: a.run("payment", "rent", "--abandon", "--charge") and a.get(path)["state"] != "pending")
    end, payer, payee = a.get(path), a.balance(), a.balance("full")
    seen = f"{end['state']}, sent {end['sent']}: the payer has {payer} of 1000, and the payee {payee}"
    return payer + payee == 1000, seen


run(case)
