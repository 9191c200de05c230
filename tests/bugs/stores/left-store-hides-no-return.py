"""However a receiver has left a store, a restore from there holds a waiting payment for review. One from the new store does not.

It moves by `backup off` and `backup set`. With --stopped it moves while it is stopped, and with --back it moves there and back.
With --hub-down its hub is down from before the move until after a return, which must not wait for that.
The control restores from the store that is in use.
"""

import sys
import time

from frame import run
from operators import Network, need
from releases import open_bureau
from restores import destroy


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    net.main_hub.must("ledger", "deposit", b.invite, "5000", "USD")
    to, at_bureau = open_bureau(b), ("--account", "bureau")
    left, used = net.folder / "left", net.folder / "used"
    if "--back" in sys.argv:
        b.must("backup", "set", used)
    b.must("backup", "set", left)
    returned, waiting = (a.must("pay", to, "50", "USD", "--refundable", "--json").json()["id"] for _ in range(2))
    time.sleep(7)
    if "--stopped" in sys.argv:
        b.stop()
    elif "--hub-down" in sys.argv:
        net.main_hub.stop()
    elif "--back" not in sys.argv:
        b.must("backup", "off")
    b.must("backup", "set", used)
    if "--stopped" in sys.argv:
        b.start()
    b.must("remittance", "return", returned, *at_bureau, "--reason", "no such payee")
    need("the money to be back", lambda: a.balance() == 9950, 40)
    if "--hub-down" in sys.argv:
        b.stop()
        net.main_hub.start()
        b.start()
        time.sleep(7)
    destroy(b)
    b.must("backup", "set", used if control else left)
    b.must("restore")
    b.start()
    need("the link", lambda: b.peers()["a"]["up"], 40)
    time.sleep(5)
    b.must("restore", "--finish")
    time.sleep(2)
    problems = [it for it in b.must("status", "--json").json()["problems"] if "restore" in it]
    taken = [b.run("remittance", "take", it, *at_bureau, "--key", it).code == 0 for it in (returned, waiting)]
    return (taken, bool(problems)) == ([False, control], not control), (
        f"expected a take and no problem only with the store in use; saw takes {taken} and {problems}"
    )


run(case)
