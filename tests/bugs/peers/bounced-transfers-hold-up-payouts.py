"""Any member of the hub stops a node's funded payouts, by sending it the same 100 again and again for an account that does not exist.

One customer's payout of 5,000 waits for funds, and others' may pass it. Half of each transfer is "saved" for it, though the transfer goes back,
until all of the node's 1,000 is. A cent every few seconds keeps it so. With --control the member sends only the cents.
"""

import os
import time

from neighbour import USD, Member, units
from operators import within
from rawlink import blob, listed, raw, varint
from wire import CONTROL, run


def case(net):
    node = net.node("a", hub := net.hub("york", "USD:2"), "1000 USD")
    odd, payee = Member(hub, money="205"), Member(hub, money="1")
    node.put("/v1/accounts/big", {"method": USD})
    node.must("deposit", "5000", "USD", "--account", "big")

    def payout(account, amount):
        return node.api("POST", f"/v1/accounts/{account}/payouts", {"key": "k", "amount": amount, "to": payee.key})[1]

    def transfer(amount):
        movement = b"\4" + blob(raw(node.key)) + blob("USD") + varint(units(amount)) + blob("nobody")
        odd.caller.send(b"\2\1\0\0" + listed([b"\3" + os.urandom(16) + movement]))
        odd.caller.frame()

    payout("big", "5000")
    for _ in range(30):
        transfer("0.01" if CONTROL else 100)
        time.sleep(0.4)
    net.repeat(3, lambda: transfer("0.01"))
    began = time.monotonic()
    paid = within(40, lambda: payout("main", "300")["state"] == "paid")
    last = payout("main", "300")
    return (
        paid,
        "a payout of 300 passes the one of 5000, and is paid out of the node's 1000",
        (
            f"after {time.monotonic() - began:.1f} s it is {last['state']} (waits_for {last.get('waits_for')}), "
            f"with {node.get('/v1/books')[0]['at_hub']} at the hub"
        ),
    )


run(case)
