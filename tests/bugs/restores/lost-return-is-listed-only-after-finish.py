"""A remittance comes back in its sender's lost window. The operator follows the guide before the finish: `tallow returns`
does not list it, so the customer is just credited. After the finish it is listed, and reads as on its way back for good.

In the control the backup has the return.
"""

import time

from frame import run
from operators import Network, carries, need, within
from releases import open_bureau
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    net.main_hub.must("ledger", "deposit", a.invite, "500", "USD")
    sent = a.must("pay", open_bureau(b), "20", "USD", "--atomic", "--payee-name", "Bruno", "--key", "rent", "--json")
    if not control:
        back_up_once(a)
    b.must("remittance", "return", sent.json()["id"], "-a", "bureau", "--reason", "unknown payee")
    need("the return", lambda: a.balance() == 10000)
    time.sleep(2)
    if control:
        back_up_once(a)
    restore_site(a)
    a.must("token", "reset")
    need("the link", lambda: carries(a, b), 60)
    before = within(20, lambda: "rent" in a.must("returns").out)
    if before:
        a.run("payment", "rent", "--accept", "0")
    if not control:
        a.must("deposit", "20", "USD", "--key", "lost")
    a.must("restore", "--finish")
    time.sleep(30)
    after, shown = "rent" in a.must("returns").out, a.run("payment", "rent")
    return (
        not after,
        f"listed before the finish: {before}, and 30 s after it: {after}; exit {shown.code}: {shown.last_line}",
    )


run(case)
