"""No status of a remittance passes between this release and the previous release, so a cancellation's outcome is never known.

The receiver is upgraded, or with --sender the sender. With --restore the receiver is then restored, cannot read the
sender's proof of the cancellation, and keeps it in doubt. The control runs the new program at both ends.
"""

import sys

from frame import run
from operators import Network, need, within
from releases import PAYMENTS, on_previous, open_bureau, remittance, upgrade
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    with on_previous(net, control):
        a, b = net.line(2)
    upgrade(upgraded := a if "--sender" in sys.argv else b)
    need("the start", upgraded.ready)
    need("a payment", lambda: a.pay(b.address, "1").complete)
    to = open_bureau(b)
    paid, cancelled = (
        (a.insist("POST", PAYMENTS, remittance(key, to))[1]["id"], "--account", "bureau") for key in ("paid", "mistake")
    )
    b.must("remittance", "take", *paid, "--key", "counter")
    b.must("remittance", "paid-out", *paid, "--reference", "slip")
    back_up_once(b)
    before, cancel = a.balance(), a.run("payment", "mistake", "--cancel")
    need("the money to come back", lambda: a.balance() == before + 20)
    if "--restore" in sys.argv:
        restore_site(b)
        b.must("restore", "--finish")
        take = ("remittance", "take", *cancelled, "--key", "counter")
        within(30, lambda: b.run(*take).code == 0 or "cancelled" in b.run(*take).err)
        taken = b.run(*take)
        return "cancelled" in taken.err, f"expected it to stay cancelled; take exited with {taken.code} {taken.err!r}"

    def states() -> list[str | None]:
        return [a.get(f"{PAYMENTS}/{key}").get("status", {}).get("state") for key in ("paid", "mistake")]

    a.run("payment", "paid", "--refresh")
    is_told = within(20, lambda: states() == ["paid_out", "cancelled"])
    return is_told, f"expected paid_out and cancelled; saw {states()}, and `--cancel` exit with {cancel.code}"


run(case)
