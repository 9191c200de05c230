"""After `accept_loss`, a deposit that was credited and spent is sent back to its depositor, with other customers' money.

Node a is put back to before it opened the account carol. Her deposit of 600 was `credited`, and she has paid it out.
With --control the account was opened before the snapshot, and the deposit is credited again as recovery.md says.
A second deposit, for a name that never had an account, went back before the loss, and must not be credited now.
"""

import time
from decimal import Decimal

from frame import run
from operators import need
from restores import restore, save, start_accepting_loss


def case(net, control):
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "2000 USD"), net.node("b", hub, "10 USD")
    if control:
        a.open_account("carol", "USD")
    save(a, "old")
    a.start()
    if not control:
        a.open_account("carol", "USD")
    deposit = ["ledger", "deposit", a.invite, "600", "USD", "--customer", "carol", "--key", "wire-1", "--json"]
    need("the credit", lambda: hub.must(*deposit).json()["state"] == "credited")
    a.must("payout", b.key, "600", "USD", "--memo", "main", "--account", "carol", "--key", "rent")
    need("the payout", lambda: b.balance() == 610)
    stray = ["ledger", "deposit", a.invite, "70", "USD", "--customer", "nobody", "--key", "wire-2"]
    need("the return", lambda: hub.run(*stray).code == 3)

    restore(a, "old")
    start_accepting_loss(a)
    need("the hub", lambda: a.get("/v1/books")[0]["reconciled"])
    time.sleep(2)
    held = a.get("/v1/reviews")["reviews"]
    if [(it["account"], Decimal(it["amount"])) for it in held] == [("carol", 600)]:
        a.must("account", "add", "carol", "USD", "--reopen")
        a.must("review", "release", held[0]["id"], "--account", "carol")
    elif held:
        return False, f"expected only carol's deposit to be held; saw {held}"
    again, at_hub = hub.run(*deposit), Decimal(a.get("/v1/books")[0]["at_hub"])
    return (again.code, at_hub) == (0, 2000) and a.balance("carol") == 600, (
        f"expected the deposit still credited, and main's 2000 at the hub; saw exit {again.code} "
        f"({again.last_line[:90] if again.code else 'credited'}), and {at_hub} at the hub"
    )


run(case)
