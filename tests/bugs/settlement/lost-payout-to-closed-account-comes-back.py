"""A payee credits a payout under the last release. Its customer withdraws it and closes the account. The hub loses the payout.

The payer sends it again, and the payee must not send it back: the payer's customer would have it too.
With --control both nodes run this release from the start.
"""

import time

from frame import run
from operators import Network, need
from restores import has_hub, listed, node_of_last_release, restore, save, start_accepting_loss, upgrade


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    payer, payee = (node_of_last_release(hub, name, "100 USD", control) for name in ("payer", "payee"))
    payee.open_account("carol", "USD")
    save(hub, "old")
    hub.start()
    order = {"key": "rent", "amount": "10", "to": payee.key, "memo": "carol"}
    payer.api("POST", "/v1/accounts/main/payouts", order)
    need("the credit", lambda: payee.balance("carol") == 10)
    cash = ("POST", "/v1/accounts/carol/withdrawals", {"key": "cash", "amount": "10"})
    need("the withdrawal", lambda: payee.api(*cash)[1].get("state") == "paid")
    payee.must("account", "remove", "carol")
    upgrade(payer)
    upgrade(payee)
    restore(hub, "old")
    start_accepting_loss(hub)
    need("the nodes to rejoin", lambda: has_hub(payer, payee))
    time.sleep(4)
    for review in payee.get("/v1/reviews")["reviews"]:
        payee.must("review", "return", review["id"], "--account", "carol")
    seen = [payer.balance(), listed(payer), listed(payee)]
    return seen == [90, 0, -10], (
        f"expected 90 for the payer's customer, and only the withdrawal listed; saw {', '.join(map(str, seen))}"
    )


run(case)
