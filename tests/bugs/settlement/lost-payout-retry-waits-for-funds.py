"""After `accept_loss`, the retry of a payout that the hub has paid waits for funds, and holds up its customer's later ones.

With --control the snapshot comes after the payout.
"""

import time

from frame import run
from operators import Network, need, within
from restores import payout, restore, save, start_accepting_loss


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "100 USD"), net.node("b", hub, "100 USD")

    def snapshot() -> None:
        save(a, "old")
        a.start()

    if not control:
        snapshot()
    need("the payout", lambda: payout(a, b, "rent", "60").get("state") == "paid" and b.balance() == 160)
    if control:
        snapshot()
    restore(a, "old")
    start_accepting_loss(a)
    time.sleep(2)
    payout(a, b, "rent", "60")
    held = within(20, lambda: payout(a, b, "next", "10").get("state") == "paid")
    seen = [(it["state"], it.get("waits_for")) for it in (payout(a, b, "rent", "60"), payout(a, b, "next", "10"))]
    return held, f"expected both paid; saw {seen}, and {a.get('/v1/books')[0]['unbacked']} unbacked"


run(case)
