"""A neighbour takes 13% of a swap on the default slippage and band, though the payer's trusted maker is up and prices the pair.

The trusted maker's spread is 0.5% a side. The neighbour announces eleven conversions, from USD through USD at ten hubs of its own
invention to EUR, among keys that it has invented too. A quote may lie under the trusted price by the band and that maker's cost,
and the cost is allowed once for each conversion. With --control the neighbour asks the same price in one step.
"""

import time
from decimal import Decimal
from itertools import pairwise

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from gossip import Table, announcement, relay
from neighbour import FUND, USD, Member, lane, limits, units
from operators import Feed, Network, link, need
from rawlink import blob, listed, node_id, public, raw, varint
from wire import CONTROL, run

EUR, STEPS, KEPT = "EUR@york", 11, Decimal("0.9883")


def snapshot(secret: Ed25519PrivateKey, taken: str, given: str, rate: Decimal) -> bytes:
    """It only takes the one method and gives the other, and shows the true mid price for each that is real."""
    now, deep = int(time.time() * 1000), varint(units(10**7))
    mids = {taken: 1, given: 1 / rate} if taken == USD else {taken: rate, given: 1}
    rooms = {taken: deep + b"\0", given: b"\0" + deep}
    ladders = [blob(it) + b"\1" + varint(int(mids[it] * 10**12)) + rooms[it] + b"\0\0" for it in sorted(mids)]
    head = blob(public(secret)) + b"".join(map(varint, (now * 4096, now, now, now + 3000)))
    text = head + blob(blob("USD") + b"\0\0" + deep + listed(ladders) + b"\0") + blob(b"")
    return text + secret.sign(b"tallow snapshot 2\0" + text)


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2", "EUR:2")
    payer, payee = net.node("payer", hub, "10000 USD"), net.node("payee", hub, "10000 EUR")
    maker = net.maker("maker", hub, "10000 USD", "10000 EUR")
    Feed(maker, '{"USD": "1", "EUR": "1"}')
    maker.restart()
    terms = {"unit": "USD", "methods": [USD, EUR], "depth": "1000000", "loss_budget": "100000", "spread_ppm": 5000}
    maker.put("/v1/maker", terms | {"position_limits": {"USD": "10000", "EUR": "10000"}})
    payer.put("/v1/trusted-makers", {"makers": [maker.get("/v1/status")["id"]]})
    link(payer, maker, f"1000 {USD}")
    link(maker, payee, f"1000 {EUR}")
    need("the honest route", lambda: payer.pay(payee.address, "10").complete)

    odd, ghost = Member(hub, money="1"), Member(hub, money="1")
    hub.must("ledger", "deposit", ghost.key, "1000", "EUR")
    payer.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(1000, 1000)})
    payee.put("/v1/peers/ghost", {"key": ghost.key, "lanes": {EUR: limits(1000, 1000)[USD]}})
    ghost.caller.send(b"\2\1\0\0" + listed([bytes([FUND]) + blob(raw(payee.key)) + blob("EUR") + varint(units(1000))]))
    near, far = odd.link(payer), ghost.link(payee)

    secrets = [odd.secret, *(Ed25519PrivateKey.generate() for _ in range(STEPS - 2)), ghost.secret]
    methods, rate = [USD, *(f"USD@hub{n}" for n in range(1, STEPS)), EUR], KEPT
    if CONTROL:
        secrets, methods, rate = [odd.secret, ghost.secret], [USD, EUR, EUR], KEPT**STEPS
    keys = [raw(payer.key), *map(public, secrets), raw(payee.key)]
    boards = {
        node_id(public(secret)): (secret, taken, given, rate)
        for secret, (taken, given) in zip(secrets, pairwise(methods))
    }
    # It passes on the least that the slippage allows.
    relay(near, far, KEPT**STEPS * Decimal("0.9901"), EUR.encode(), lambda id: id in boards and snapshot(*boards[id]))
    (table := Table(near)).add(
        *(
            announcement(
                secret, [(taken, keys[at]), (given, keys[at + 2])], converts={taken, given} if taken != given else ()
            )
            for at, (secret, (taken, given)) in enumerate(zip(secrets, pairwise(methods)))
        )
    )
    need(
        "the neighbour's lanes",
        lambda: table.is_read() and lane(payer, "odd")["sendable"] and lane(payee, "ghost")["receivable"],
    )
    time.sleep(5)
    paid = [payer.pay(payee.address, "20", 5) for _ in range(15)]
    worst = min((it for it in paid if it.sent), key=lambda it: it.delivered / it.sent)
    return (
        worst.delivered >= worst.sent * Decimal("0.96"),
        "at least 96% arrives: the band of 2%, the slippage of 1% and the trusted maker's own 1%",
        f"the worst of 15 payments: {worst}; {sum(it.sent for it in paid)} USD brought {sum(it.delivered for it in paid)} EUR",
    )


run(case)
