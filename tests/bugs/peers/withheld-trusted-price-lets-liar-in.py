"""A neighbour takes 99% of a swap on the default slippage, though the payer trusts an honest maker that is up and reachable.

The neighbour has two keys, each a peer of the payer. One is also a peer of the trusted maker, so the payer asks for the trusted price
through it, and never by its honest peer. It says that it has none, and its second key confirms its own false price.
With --control it is no peer of the trusted maker.
"""

import time
from decimal import Decimal

from gossip import Table, announcement, answer, relay, snapshot
from neighbour import CAPTURE, FUND, USD, Member, hold, lane, limits
from operators import Feed, link, need
from rawlink import blob, listed, node_id, raw, varint
from wire import CONTROL, run

EUR = "EUR@york"


def case(net):
    hub = net.hub("york", "USD:2", "EUR:2")
    payer, honest, payee = (
        net.node("payer", hub, "10000 USD"),
        net.node("honest", hub, "10000 USD"),
        net.node("payee", hub, "10000 EUR"),
    )
    maker = net.maker("maker", hub, "10000 USD", "10000 EUR")
    Feed(maker, '{"USD": "1", "EUR": "1"}')
    maker.restart()
    terms = {"unit": "USD", "methods": [USD, EUR], "depth": "1000000", "loss_budget": "100000"}
    maker.put("/v1/maker", terms | {"position_limits": {"USD": "10000", "EUR": "10000"}})
    payer.put("/v1/trusted-makers", {"makers": [maker.get("/v1/status")["id"]]})
    for one, other, method in ((payer, honest, USD), (honest, maker, USD), (maker, payee, EUR)):
        link(one, other, f"1000 {method}")
    need("the honest route", lambda: payer.pay(payee.address, "10").complete)

    odd, twin = Member(hub, money="100"), Member(hub, money="1")
    hub.must("ledger", "deposit", odd.key, "100", "EUR")
    ends = [(payer, USD), (payee, EUR)] + [(maker, USD)] * (not CONTROL)
    for node, method in ends:
        node.put("/v1/peers/odd", {"key": odd.key, "lanes": {method: limits(100, 50)[USD]}})
    payer.put("/v1/peers/twin", {"key": twin.key, "lanes": limits(1)})
    odd.caller.send(b"\2\1\0\0" + listed([bytes([FUND]) + blob(raw(payee.key)) + blob("EUR") + varint(100 * 10**9)]))
    near, far, side = odd.link(payer), odd.link(payee), twin.link(payer)

    def false_price(member):
        return lambda id: snapshot(member.secret, {USD: 1, EUR: 100}) if id == node_id(raw(member.key)) else None

    relay(near, far, Decimal("0.01"), EUR.encode(), false_price(odd))
    answer(side, on_ask=false_price(twin))
    (table := Table(near)).add(
        announcement(odd.secret, [(method, raw(node.key)) for node, method in ends], converts=(USD, EUR)),
        announcement(twin.secret, [(USD, raw(payer.key))], converts=(USD, EUR)),
    )
    need(
        "the neighbour's lanes",
        lambda: table.is_read() and lane(payer, "odd")["sendable"] and lane(payee, "odd")["receivable"],
    )
    # Long enough for the first payment's prices to expire.
    time.sleep(10)
    before, paid = payee.balance(), [payer.pay(payee.address, "20", 2) for _ in range(15)]
    sent, got = sum(it.sent for it in paid), payee.balance() - before
    odd.order(CAPTURE, payer, sent)
    return (
        got >= sent * Decimal("0.95"),
        "at least 95% of what is charged arrives, at a true price of 1",
        (
            f"the last of 15 payments: {paid[-1]}; {sent} USD brought {got} EUR; the neighbour captured {hold(hub, payer, odd)['captured']} USD "
            f"on a bound of {lane(payer, 'odd')['bound']}"
        ),
    )


run(case)
