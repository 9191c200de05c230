"""A relay takes 99% of a payment on the default slippage of 1%, by announcing a fee of 99%. The payment is `complete`.

The payer has a cheap relay, which is restarting, and a second one, which announces ten times the highest fee that a node
may set. The payer has not paid this receiver in the last minute. With --control it has, and the payment waits or fails.
"""

import time
from decimal import Decimal

from gossip import Table, announcement, relay
from neighbour import CAPTURE, FUND, USD, Member, hold, lane, limits
from operators import need
from rawlink import raw
from wire import CONTROL, run


def case(net):
    payer, cheap, payee = net.line(3)
    odd = Member(net.main_hub, money="100")
    for node in (payer, payee):
        node.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(100, 50)})
    odd.order(FUND, payee, 100)
    near, far = odd.link(payer), odd.link(payee)
    (table := Table(near)).add(announcement(odd.secret, [(USD, raw(payer.key)), (USD, raw(payee.key))], fee=990_000))
    relay(near, far, Decimal("0.01"))
    need(
        "the neighbour's lanes",
        lambda: table.is_read() and lane(payer, "odd")["sendable"] and lane(payee, "odd")["receivable"],
    )
    # The set-up has had a quote, whose fee is remembered for a minute.
    time.sleep(3 if CONTROL else 62)
    cheap.stop()
    need("the link to go down", lambda: not payer.peers()[cheap.name]["up"])
    paid = payer.pay(payee.address, "1000", 20, mode="auto")
    odd.order(CAPTURE, payer, paid.sent)
    return (
        paid.delivered >= paid.sent * Decimal("0.98"),
        "at least 98% of what is charged arrives",
        (
            f"{paid}; the payee got {payee.balance() - 10000}; the relay captured {hold(net.main_hub, payer, odd)['captured']} "
            f"on a bound of {lane(payer, 'odd')['bound']}"
        ),
    )


run(case)
