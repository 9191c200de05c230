"""A neighbour takes 99% of a swap on the default slippage while the payer's trusted maker is down, if the payer also trusts a maker of another pair.

The payer trusts a USD/EUR maker and a USD/KES maker, both its peers. The first is stopped and no other lane leads to it, so it is not asked. Because the second is, the first
does not count as missing, and the neighbour's second key confirms its false price. With --control only the USD/EUR maker is trusted.
"""

import time
from decimal import Decimal

from gossip import Table, announcement, answer, relay, snapshot, table_of
from neighbour import CAPTURE, FUND, USD, Member, hold, lane, limits, units
from operators import Feed, SetupError, link, need
from rawlink import blob, listed, node_id, raw, varint
from wire import CONTROL, run

EUR = "EUR@york"


def maker_of(net, hub, asset):
    maker = net.maker(asset.lower(), hub, "10000 USD", f"10000 {asset}")
    Feed(maker, f'{{"USD": "1", "{asset}": "1"}}')
    maker.restart()
    terms = {"unit": "USD", "methods": [USD, f"{asset}@york"], "depth": "1000000", "loss_budget": "100000"}
    maker.put("/v1/maker", terms | {"position_limits": {"USD": "10000", asset: "10000"}})
    return maker


def case(net):
    hub = net.hub("york", "USD:2", "EUR:2", "KES:2")
    payer, payee = net.node("payer", hub, "10000 USD"), net.node("payee", hub, "10000 EUR")
    euros, shillings = maker_of(net, hub, "EUR"), maker_of(net, hub, "KES")
    trusted = [euros] if CONTROL else [euros, shillings]
    payer.put("/v1/trusted-makers", {"makers": [it.get("/v1/status")["id"] for it in trusted]})
    for maker in (euros, shillings):
        link(payer, maker, f"1000 {USD}")

    odd, twin = Member(hub, money="1"), Member(hub, money="1")
    hub.must("ledger", "deposit", odd.key, "100", "EUR")
    ends = [(payer, USD), (payee, EUR)]
    for node, method in ends:
        node.put("/v1/peers/odd", {"key": odd.key, "lanes": {method: limits(100, 50)[USD]}})
    payer.put("/v1/peers/twin", {"key": twin.key, "lanes": limits(1)})
    odd.caller.send(b"\2\1\0\0" + listed([bytes([FUND]) + blob(raw(payee.key)) + blob("EUR") + varint(units(100))]))
    near, far, side = odd.link(payer), odd.link(payee), twin.link(payer)

    def false_price(member):
        return lambda id: snapshot(member.secret, {USD: 1, EUR: 100}) if id == node_id(raw(member.key)) else None

    relay(near, far, Decimal("0.01"), EUR.encode(), false_price(odd))
    answer(side, on_ask=false_price(twin))
    time.sleep(3)
    (table := Table(near)).add(
        *table_of(far),
        announcement(odd.secret, [(method, raw(node.key)) for node, method in ends], converts=(USD, EUR)),
        announcement(twin.secret, [(USD, raw(payer.key))], converts=(USD, EUR)),
    )
    need(
        "the neighbour's lanes",
        lambda: table.is_read() and lane(payer, "odd")["sendable"] and lane(payee, "odd")["receivable"],
    )
    time.sleep(2)
    refused = payer.pay(payee.address, "20", 2)
    if refused.sent or "far from" not in refused.why:
        raise SetupError(f"with the trusted maker up: {refused}")
    euros.stop(15)
    time.sleep(5)
    before, paid = payee.balance(), [payer.pay(payee.address, "20", 2) for _ in range(12)]
    sent, got = sum(it.sent for it in paid), payee.balance() - before
    odd.order(CAPTURE, payer, sent)
    return (
        got >= sent * Decimal("0.95"),
        "nothing is sent, or at least 95% of it arrives, at a true price of 1",
        (
            f"the last of 12 payments: {paid[-1]}; {sent} USD brought {got} EUR; the neighbour captured "
            f"{hold(hub, payer, odd)['captured']} USD on a bound of {lane(payer, 'odd')['bound']}"
        ),
    )


run(case)
