"""A maker sells 700 USD for 233 EUR at a true price of 1, on the default slippage, and the payer's trusted maker "confirms" that.

Its first snapshot is three billionths deep, so the payment's first piece is that small. A price is confirmed to within two billionths,
so one for three passes, and the minimum of the whole payment is scaled up from it. With --control its ladder is deep from the start.
"""

import time
from decimal import Decimal
from fractions import Fraction

from gossip import Table, announcement, relay, snapshot, table_of
from neighbour import CAPTURE, FUND, USD, Member, hold, lane, limits
from operators import Feed, link, need
from rawlink import blob, listed, raw, varint
from wire import CONTROL, pay, run, told

EUR = "EUR@york"


def case(net):
    hub = net.hub("york", "USD:2", "EUR:2")
    payer, payee = net.node("payer", hub, "10000 USD"), net.node("payee", hub, "10000 EUR")
    maker = net.maker("maker", hub, "10000 USD", "10000 EUR")
    Feed(maker, '{"USD": "1", "EUR": "1"}')
    maker.restart()
    terms = {"unit": "USD", "methods": [USD, EUR], "depth": "1000000", "loss_budget": "100000"}
    maker.put("/v1/maker", terms | {"position_limits": {"USD": "10000", "EUR": "10000"}})
    payer.put("/v1/trusted-makers", {"makers": [maker.get("/v1/status")["id"]]})
    link(payer, maker, f"1000 {USD}")

    odd, ends = Member(hub, money="1"), [(payer, USD), (payee, EUR)]
    hub.must("ledger", "deposit", odd.key, "300", "EUR")
    for node, method in ends:
        node.put("/v1/peers/odd", {"key": odd.key, "lanes": {method: limits(100, 50)[USD]}})
    odd.caller.send(b"\2\1\0\0" + listed([bytes([FUND]) + blob(raw(payee.key)) + blob("EUR") + varint(300 * 10**9)]))
    near, far, mids = odd.link(payer), odd.link(payee), {USD: Fraction(4, 3), EUR: Fraction(399, 100)}

    def price(_):
        is_deep = CONTROL or payee.balance() > 10000
        return snapshot(odd.secret, mids) if is_deep else snapshot(odd.secret, mids, rung=1, lasts_ms=1500)

    relay(near, far, Fraction(1, 3), EUR.encode(), price)
    (table := Table(near)).add(
        announcement(odd.secret, [(method, raw(node.key)) for node, method in ends], converts=(USD, EUR))
    )
    need(
        "the neighbour's lanes",
        lambda: table.is_read() and lane(payer, "odd")["sendable"] and lane(payee, "odd")["receivable"],
    )
    time.sleep(3)
    table.add(*table_of(far))
    time.sleep(5)
    paid = pay(payer, {"key": "k", "to": payee.address, "amount": "700", "timeout_s": 15}, 25)
    odd.caller.frame()
    odd.order(CAPTURE, payer, Decimal(paid["sent"]) // 1)
    return (
        Decimal(paid["delivered"]) >= Decimal(paid["sent"]) * Decimal("0.95"),
        "at least 95% of what is charged arrives, at a true price of 1",
        (
            f"{told(paid)}, minimum {paid['minimum']}; the payee got {payee.balance() - 10000} EUR; the neighbour captured "
            f"{hold(hub, payer, odd)['captured']} USD on a bound of {lane(payer, 'odd')['bound']}"
        ),
    )


run(case)
