"""A payee sends a paid payout back when it likes, and the money passes the account's ceiling, or lands in an account that was closed.

With --control it sends the same sums by a transfer whose memo names the account, and they are refused and go back.
"""

import os
import time

from neighbour import USD, Member, units
from operators import SetupError, need
from rawlink import blob, listed, raw, varint
from wire import CONTROL, run


def case(net):
    node = net.node("a", hub := net.hub("york", "USD:2"), "1000 USD")
    odd = Member(hub, money="1")
    for name in ("full", "closed"):
        node.put(f"/v1/accounts/{name}", {"method": USD, "ceiling": "100"})
        node.must("deposit", "100", "USD", "--account", name)
        order = {"key": "k", "amount": "100", "to": odd.key, "memo": "someone"}
        need("the payout", lambda: node.api("POST", f"/v1/accounts/{name}/payouts", order)[1].get("state") == "paid")
    node.must("deposit", "100", "USD", "--account", "full")
    if (status := node.api("DELETE", "/v1/accounts/closed"))[0] >= 300:
        raise SetupError(f"closing: {status}")
    for line, name in ((2, "full"), (3, "closed")):
        sum = blob(raw(node.key)) + blob("USD") + varint(units(100))
        movement = b"\4" + sum + blob(name) if CONTROL else b"\5" + sum + varint(line)
        odd.caller.send(b"\2\1\0\0" + listed([b"\3" + os.urandom(16) + movement]))
        if (answer := odd.caller.frame())[3:6] != b"\0\1\0":
            raise SetupError(f"the hub answered {answer}")
    time.sleep(3)
    full, closed = node.balance("full"), node.balance("closed")
    return (
        full <= 100 and closed == 0,
        "100 under the ceiling of 100, and nothing in the closed account",
        f"{full} and {closed}",
    )


run(case)
