"""A sender erases the payee of a remittance that waits, and then cancels it. Its receiver's restore loses that.

The control does not erase. Needs `cc`.
"""

from datetime import UTC, datetime, timedelta

from frame import run
from operators import Clock, Network, need, within
from releases import PAYMENTS, open_bureau, remittance
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    clocks = [Clock(a), Clock(b)]
    a.restart()
    b.restart()
    funds, sent = a.balance(), a.insist("POST", PAYMENTS, remittance("k", open_bureau(b)))[1]
    need("its status", lambda: a.get(f"{PAYMENTS}/k").get("status"))
    back_up_once(b)
    for clock in clocks:
        clock.set_ahead(86_400)
    erase = ["erase", "--before", f"{datetime.now(UTC) + timedelta(days=1):%F}", "--yes"]
    if not control:
        a.must(*erase, "--even-unclaimed")
    a.must("payment", "k", "--cancel")
    need("the money", lambda: a.balance() == funds)
    restore_site(b)
    b.must("restore", "--finish")
    take = ("remittance", "take", sent["id"], "--account", "bureau", "--key", "counter")
    is_known = within(25, lambda: "cancelled" in b.run(*take).err)
    return is_known, f"expected the receiver to learn of the cancellation; saw {b.run(*take).last_line}"


run(case)
