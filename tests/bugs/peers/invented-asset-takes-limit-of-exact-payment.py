"""A neighbour takes 490 of a payment that is to deliver 10 USD for at most 500 USD, while an honest route that costs 10.02 is up.

It announces a route with no fee or spread, from USD through an asset of its own invention and back, so the search ranks it first. Its
snapshots then ask 49 for 1. It takes a payment down to a stated minimum in the same way, and one that the honest route can carry only in pieces.
With --control the orders are by slippage.
"""

import time
from decimal import Decimal

from gossip import Table, announcement, relay
from neighbour import FUND, USD, Member, lane, limits, units
from operators import need
from rawlink import blob, listed, node_id, public, raw, varint
from wire import CONTROL, run

XXX, RATE = "XXX@york", Decimal(1) / 49


def snapshot(secret, taken, given, price):
    """It only takes the one method and gives the other. `price` is that of the invented one."""
    now, deep = int(time.time() * 1000), varint(units(10**7))
    mids, rooms = {USD: 1, XXX: price}, {taken: deep + b"\0", given: b"\0" + deep}
    ladders = [blob(it) + b"\1" + varint(mids[it] * 10**12) + rooms[it] + b"\0\0" for it in sorted(mids)]
    head = blob(public(secret)) + b"".join(map(varint, (now * 4096, now, now, now + 3000)))
    text = head + blob(blob("USD") + b"\0\0" + deep + listed(ladders) + b"\0") + blob(b"")
    return text + secret.sign(b"tallow snapshot 2\0" + text)


def case(net):
    payer, honest, payee = net.line(3)
    honest.put("/v1/fee", {"fee_ppm": 2000})
    odd, ghost = Member(net.main_hub, money="1"), Member(net.main_hub, money="1000")
    payer.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(1000)})
    payee.put("/v1/peers/ghost", {"key": ghost.key, "lanes": limits(1000)})
    ghost.order(FUND, payee, 1000)
    near, far = odd.link(payer), ghost.link(payee)
    boards = {node_id(raw(odd.key)): (odd.secret, USD, XXX, 49), node_id(raw(ghost.key)): (ghost.secret, XXX, USD, 1)}
    relay(near, far, RATE, on_ask=lambda id: id in boards and snapshot(*boards[id]))
    (table := Table(near)).add(
        announcement(odd.secret, [(USD, raw(payer.key)), (XXX, raw(ghost.key))], converts=(USD, XXX)),
        announcement(ghost.secret, [(XXX, raw(odd.key)), (USD, raw(payee.key))], converts=(USD, XXX)),
    )
    need(
        "the neighbour's lanes",
        lambda: table.is_read() and lane(payer, "odd")["sendable"] and lane(payee, "ghost")["receivable"],
    )
    time.sleep(5)
    paid = []
    for _ in range(8):
        paid.append(payer.pay(payee.address, "10") if CONTROL else payer.pay(payee.address, "500", deliver="10"))
        time.sleep(0.5)
    if not CONTROL:
        paid.append(payer.pay(payee.address, "10", minimum="0.1"))
        honest.put(f"/v1/peers/{payee.name}", {"key": payee.key, "lanes": limits(1000, 8)})
        time.sleep(8)
        paid.append(payer.pay(payee.address, "500", deliver="10", mode="auto"))
    worst = max(paid, key=lambda it: it.sent - it.delivered)
    return (
        all(it.complete for it in paid) and worst.sent - worst.delivered <= Decimal("0.5"),
        "each payment costs about 10.02, as the honest route does",
        (
            f"the worst of {len(paid)}: {worst}; {sum(it.sent for it in paid)} was charged for {payee.balance() - 10000}; the neighbour was paid "
            f"{lane(payer, 'odd')['owed']} on a bound of {lane(payer, 'odd')['bound']}"
        ),
    )


run(case)
