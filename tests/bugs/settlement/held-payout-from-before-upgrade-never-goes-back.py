"""A payout that was held for review before its payee's upgrade, and that the hub lost, is returned to nobody.

The payer sends it again. The payee's operator returns that one as the same, as its memo says, and then returns the first.
A second payout, of another sum, has its two reviews returned in the other order.
With --control the payee runs this release from the start.
"""

import time

from frame import run
from operators import Network, need, within
from restores import has_hub, listed, node_of_last_release, restore, save, start_accepting_loss, upgrade


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    payee = node_of_last_release(hub, "payee", "100 USD", control)
    payer = net.node("payer", hub, "100 USD")
    payee.open_account("dave", "USD")
    payee.must("account", "screen", "dave")
    save(hub, "old")
    hub.start()
    orders = [{"key": amount, "amount": amount, "to": payee.key, "memo": "dave"} for amount in ("60", "7")]

    def states() -> list[str]:
        return [str(payer.api("POST", "/v1/accounts/main/payouts", it)[1].get("state")) for it in orders]

    def reviews() -> list[str]:
        return [it["id"] for it in sorted(payee.get("/v1/reviews")["reviews"], key=lambda it: -float(it["amount"]))]

    need("the reviews", lambda: states() == ["paid", "paid"] and len(reviews()) == 2)
    first = reviews()
    upgrade(payee)
    restore(hub, "old")
    start_accepting_loss(hub)
    need("the nodes to rejoin", lambda: has_hub(payer, payee))
    time.sleep(4)
    need("the repeats", lambda: len(reviews()) == (2 if control else 4))
    repeats = [id for id in reviews() if id not in first]
    for id in repeats[:1] + first + repeats[1:]:
        payee.must("review", "return", id, "--account", "dave")
        time.sleep(1)

    def seen() -> list[object]:
        return [payer.balance(), payee.balance("dave"), listed(payer), listed(payee), len(reviews())]

    return within(20, lambda: seen() == [100, 0, 0, 0, 0]), (
        f"expected the payer to have its 100 again, and nothing else left; saw {seen()}, and the payouts {states()}"
    )


run(case)
