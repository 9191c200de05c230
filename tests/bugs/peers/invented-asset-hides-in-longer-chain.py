"""A liar keeps 99% of payments on the default slippage, though the payer trusts a live maker for each leg of the corridor.

USD goes to KES by way of EUR. The payer trusts `first` (USD/EUR) and `second` (EUR/KES). A peer of `first` offers the second leg in
two steps, EUR to an invented asset and that to KES. Only single steps and the whole route are vetted, and no trusted maker prices any
of those, so EUR to KES is never held against `second`. With --control the liar asks the same price in one step.
"""

import time
from decimal import Decimal

from boards import snapshot
from gossip import Table, announcement, answer, relay
from neighbour import FUND, USD, Member, lane, limits, units
from operators import Feed, Hub, Network, Node, link, need
from rawlink import blob, listed, node_id, raw, varint
from wire import CONTROL, run

EUR, KES, XXX = "EUR@york", "KES@york", "XXX@york"


def open_maker(net: Network, hub: Hub, name: str, one: str, other: str) -> Node:
    maker = net.maker(name, hub, f"10000 {one}", f"10000 {other}")
    Feed(maker, f'{{"{one}": "1", "{other}": "1"}}')
    maker.restart()
    terms = {"unit": one, "methods": [f"{one}@york", f"{other}@york"], "depth": "1000000", "loss_budget": "100000"}
    maker.put("/v1/maker", terms | {"position_limits": {one: "10000", other: "10000"}})
    return maker


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2", "EUR:2", "KES:2")
    payer, honest = net.node("payer", hub, "10000 USD"), net.node("honest", hub, "10000 USD")
    between, payee = net.node("between", hub, "10000 EUR"), net.node("payee", hub, "10000 KES")
    first, second = open_maker(net, hub, "first", "USD", "EUR"), open_maker(net, hub, "second", "EUR", "KES")
    trusted = [maker.get("/v1/status")["id"] for maker in (first, second)]
    payer.put("/v1/trusted-makers", {"makers": trusted})
    links = [
        (payer, honest, USD),
        (payer, first, USD),
        (first, between, EUR),
        (between, second, EUR),
        (second, payee, KES),
    ]
    for one, other, method in links:
        link(one, other, f"1000 {method}")
    need("the honest route", lambda: payer.pay(payee.address, "10").complete)

    # Three keys of one party: a peer of the first maker, a peer of the payee, and one behind the payer's other peer.
    odd, twin, ghost = Member(hub, money="1"), Member(hub, money="1"), Member(hub, money="1")
    hub.must("ledger", "deposit", ghost.key, "1000", "KES")
    first.put("/v1/peers/odd", {"key": odd.key, "lanes": {EUR: limits(1000, 1000)[USD]}})
    honest.put("/v1/peers/twin", {"key": twin.key, "lanes": limits(1)})
    payee.put("/v1/peers/ghost", {"key": ghost.key, "lanes": {KES: limits(1000, 1000)[USD]}})
    ghost.caller.send(b"\2\1\0\0" + listed([bytes([FUND]) + blob(raw(payee.key)) + blob("KES") + varint(units(100))]))
    near, far, side = odd.link(first), ghost.link(payee), twin.link(honest)
    near.send(b"\x09" + listed([blob(EUR) + blob(raw(hub.key))]))

    middle = KES if CONTROL else XXX
    boards = {
        odd: ("EUR", {EUR: 1, middle: 100}),
        ghost: ("XXX", {XXX: 1, KES: 1}),
        twin: ("USD", {USD: 1}, {"EUR": 1, "KES": 100, "XXX": 100}),
    }

    def price(id: bytes) -> bytes | None:
        return next((snapshot(it.secret, *boards[it]) for it in boards if id == node_id(raw(it.key))), None)

    relay(near, far, Decimal("0.01"), KES.encode(), price)
    answer(side, on_ask=price)
    (table := Table(near)).add(
        announcement(odd.secret, [(EUR, raw(first.key)), (middle, raw(ghost.key))], converts=(EUR, middle)),
        announcement(
            ghost.secret, [(middle, raw(odd.key)), (KES, raw(payee.key))], converts=() if CONTROL else (XXX, KES)
        ),
        announcement(twin.secret, [(USD, raw(honest.key))], converts=(USD, XXX)),
    )
    need("the lanes", lambda: table.is_read() and lane(first, "odd")["sendable"] and lane(payee, "ghost")["receivable"])
    time.sleep(6)
    before, paid = payee.balance(), [payer.pay(payee.address, "20", 2) for _ in range(15)]
    sent, got = sum(it.sent for it in paid), payee.balance() - before
    live = {it["maker"] for it in payer.get("/v1/prices")["snapshots"] if it["left_ms"]}
    return (
        got >= sent * Decimal("0.95"),
        "at least 95% of what is charged arrives, at a true price of 1",
        (
            f"the last of 15 payments: {paid[-1]}; {sent} USD brought {got} KES; the liar is owed "
            f"{lane(first, 'odd')['owed']} EUR; the payer holds live prices of both trusted makers: {live >= set(trusted)}"
        ),
    )


run(case)
