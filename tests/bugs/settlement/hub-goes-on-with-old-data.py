"""A hub is put back to a snapshot while the only node that knows better is down, and confirms a payout on the old data.

With the latest data back, the payer is shut out. With --control the node that knows better is up.
"""

from frame import run
from operators import Network, need, within
from restores import has_hub, is_paid, swap


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a, payer, payee = (net.node(name, hub, "1000 USD") for name in ("a", "payer", "payee"))
    swap(hub, "snapshot", "snapshot")
    need("the hub", lambda: has_hub(a, payer, payee))
    hub.deposit(a, "5 USD")
    if not control:
        a.stop()
    swap(hub, "latest", "snapshot")
    was_paid = is_paid(payer, payee, "rent", 25)
    swap(hub, "dropped", "latest")
    if not control:
        a.start()  # The hub waits for it on the latest data too.
    goes_on = not was_paid and within(30, lambda: has_hub(payer, payee) and payee.balance() == 1010)
    if was_paid:
        need("the payer's verdict", lambda: has_hub(payer) or "gone back" in payer.log.read_text())
    return (
        goes_on,
        f"expected no payout on the old data; paid there: {was_paid}; the payer has its hub: {has_hub(payer)}",
    )


run(case)
