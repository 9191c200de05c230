"""A neighbour takes 99% of a swap on the default slippage, though the payer's trusted maker is up, is heard, and prices that very pair.

The neighbour converts in two steps, USD to an asset of its own invention and that to EUR. Each step is vetted alone, and no honest maker
prices either. So a key of its own, three hops away, casts the honest peer's vote. With --control it asks the same price in one step.
"""

import time
from decimal import Decimal

from boards import snapshot
from gossip import Table, announcement, answer, relay
from neighbour import CAPTURE, FUND, USD, Member, hold, lane, limits, units
from operators import Feed, link, need
from rawlink import blob, listed, node_id, raw, varint
from wire import CONTROL, run

EUR, XXX = "EUR@york", "XXX@york"


def case(net):
    hub = net.hub("york", "USD:2", "EUR:2")
    payer, honest = net.node("payer", hub, "10000 USD"), net.node("honest", hub, "10000 USD")
    payee, maker = net.node("payee", hub, "10000 EUR"), net.maker("maker", hub, "10000 USD", "10000 EUR")
    Feed(maker, '{"USD": "1", "EUR": "1"}')
    maker.restart()
    terms = {"unit": "USD", "methods": [USD, EUR], "depth": "1000000", "loss_budget": "100000"}
    maker.put("/v1/maker", terms | {"position_limits": {"USD": "10000", "EUR": "10000"}})
    payer.put("/v1/trusted-makers", {"makers": [maker.get("/v1/status")["id"]]})
    for one, other, method in ((payer, honest, USD), (honest, maker, USD), (maker, payee, EUR)):
        link(one, other, f"1000 {method}")
    need("the honest route", lambda: payer.pay(payee.address, "10").complete)

    # Three keys of one party: one is a peer of the payer, one of the payee, and one lies behind the honest maker.
    odd, twin, ghost = Member(hub, money="1"), Member(hub, money="1"), Member(hub, money="1")
    hub.must("ledger", "deposit", ghost.key, "1000", "EUR")
    payer.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(1000, 1000)})
    maker.put("/v1/peers/twin", {"key": twin.key, "lanes": limits(1)})
    payee.put("/v1/peers/ghost", {"key": ghost.key, "lanes": {EUR: limits(1000, 1000)[USD]}})
    ghost.caller.send(b"\2\1\0\0" + listed([bytes([FUND]) + blob(raw(payee.key)) + blob("EUR") + varint(units(100))]))
    near, far, side = odd.link(payer), ghost.link(payee), twin.link(maker)

    between = EUR if CONTROL else XXX
    boards = {
        odd: ("USD", {USD: 1, between: 100}),
        ghost: ("XXX", {XXX: 1, EUR: 1}),
        twin: ("USD", {USD: 1}, {"EUR": 100, "XXX": 100}),
    }

    def price(id):
        return next((snapshot(it.secret, *boards[it]) for it in boards if id == node_id(raw(it.key))), None)

    relay(near, far, Decimal("0.01"), EUR.encode(), price)
    answer(side, on_ask=price)
    (table := Table(near)).add(
        announcement(odd.secret, [(USD, raw(payer.key)), (between, raw(ghost.key))], converts=(USD, between)),
        announcement(
            ghost.secret, [(between, raw(odd.key)), (EUR, raw(payee.key))], converts=() if CONTROL else (XXX, EUR)
        ),
        announcement(twin.secret, [(USD, raw(maker.key))], converts=(USD, XXX)),
    )
    need(
        "the neighbour's lanes",
        lambda: table.is_read() and lane(payer, "odd")["sendable"] and lane(payee, "ghost")["receivable"],
    )
    time.sleep(5)
    before, paid = payee.balance(), [payer.pay(payee.address, "20", 2) for _ in range(15)]
    sent, got = sum(it.sent for it in paid), payee.balance() - before
    heard = any(
        it["maker"] == maker.get("/v1/status")["id"] and it["left_ms"] for it in payer.get("/v1/prices")["snapshots"]
    )
    odd.order(CAPTURE, payer, payer.peers()["odd"]["lanes"][0]["counters"]["owed"])
    return (
        got >= sent * Decimal("0.95"),
        "at least 95% of what is charged arrives, at a true price of 1",
        (
            f"the last of 15 payments: {paid[-1]}; {sent} USD brought {got} EUR; the neighbour captured "
            f"{hold(hub, payer, odd)['captured']} USD on a bound of {lane(payer, 'odd')['bound']}; "
            f"the payer holds a live price of the trusted maker: {heard}"
        ),
    )


run(case)
