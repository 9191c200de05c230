"""What 7ee4699c left opens whole: old history in its store, a waiting payment, and the backups of a node and a hub.

Both are upgraded in place. With --restore their sites are lost instead, and this release restores what that one backed
up. With --control this release does it all.
"""

import sys
from pathlib import Path

from frame import run
from long_history import PAYMENTS, order
from operators import Network, Operator, need
from programs import FOURTH_RELEASE
from restores import destroy
from retained import COUNT, move_history
from staffed import staff


def restore(owner: Operator, store: Path) -> None:
    destroy(owner)
    owner.must("backup", "set", store)
    owner.must("backup", "verify")
    owner.must("restore")
    owner.start()


def case(net: Network, control: bool) -> tuple[bool, str]:
    newest = net.binary
    net.binary = newest if control else FOURTH_RELEASE
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "1000 USD")
    store, to = move_history(a)
    hub.must("backup", "set", store)
    rent = 0
    if "--restore" in sys.argv:
        net.binary = newest
        a.stop()
        restore(hub, store)
        restore(a, store)
    else:
        tom, ann = staff(a)
        rent = 30
        approval = tom.ask("pay", to, str(rent), "USD", "--key", "rent")
        net.binary = newest
        hub.restart()
        a.restart()
        ann.expect(0, "approve", approval)
        need("the rent", lambda: a.get(f"{PAYMENTS}/rent")["state"] == "complete")
        tom.expect(0, "pay", to, str(rent), "USD", "--key", "rent")
        a.must("backup", "verify")
    repeats = {a.insist("POST", PAYMENTS, order(to, number))[1].get("state") for number in (0, COUNT // 2, COUNT - 1)}
    expected = ({"complete"}, 820 - rent, 180 + rent)
    seen = (repeats, a.balance(), a.balance("filler"))
    return seen == expected, f"expected old keys to stay used, and the same balances {expected}; saw {seen}"


run(case)
