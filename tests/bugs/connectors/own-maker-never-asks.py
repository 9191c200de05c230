"""A node that converted a customer's outside packet itself does not ask about it after a crash, while it would refuse the swap.

The node is a maker with 75 EUR of its own. A customer pays 50 USD to an honest outside receiver at the next node, which takes
it while the node is down for a moment. The question is priced as a new swap, and needs the same 50 EUR again, so it never leaves.
With --control the maker has 1,000 EUR.
With --liar the maker has 1,000 EUR, but its feed is down for 50 s after the start (1 s with --control), while other customers
pay in EUR. The receiver is the customer itself, and says that it got nothing.
"""

import sys
import threading
import time

from firm import must, open_account
from operators import Feed, Network, link, need, within
from wire import CONTROL, Client, Receiver, reject, run, told

LIAR = "--liar" in sys.argv


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2", "EUR:2")
    node, other = net.node("a", hub, "1000 USD", "2000 EUR"), net.node("b", hub, "2000 EUR")
    hub.must("ledger", "deposit", node.invite, "1000" if CONTROL or LIAR else "75", "EUR")
    hub.must("ledger", "deposit", node.invite, "1000", "USD")
    feed = Feed(node, '{"USD": "1", "EUR": "1"}')
    node.restart()
    terms = {"unit": "USD", "methods": ["USD@york", "EUR@york"], "depth": "1000000", "loss_budget": "100000"}
    node.put("/v1/maker", terms | {"position_limits": {"USD": "10000", "EUR": "10000"}})
    link(node, other, "1000 EUR@york")
    need("the route", lambda: node.pay(other.address, "1").complete)
    _, token = open_account(node, "odd", "50")
    open_account(node, "busy", "10", method="EUR@york")
    receiver, held, is_down = Receiver("EUR"), [], threading.Event()

    def answer(prepare):
        if LIAR and prepare.amount and held:
            return reject("F07")
        if prepare.amount:
            held.append(prepare)
            is_down.wait(4)
        return (Receiver("EUR") if LIAR else receiver).answer(prepare)

    there = Client(other, "odd", answer, method="EUR@york")
    order = {"key": "k", "amount": "50", "mode": "auto", "timeout_s": 30} | receiver.details(f"{there.address}.x")
    place = lambda wait_s: must(node, "POST", f"/v1/accounts/odd/payments?wait_s={wait_s}", order, token)
    place(0)
    need("the packet", lambda: held)
    node.stop()
    is_down.set()
    need("the other node to pay it", lambda: there.balance() > 0)
    if LIAR:
        feed.prices = "{}"
        feed.write()
    time.sleep(4)
    node.start()
    if LIAR:
        for n in range(1 if CONTROL else 50):
            small = {"key": f"s{n}", "to": other.address, "amount": "0.1"}
            node.api("POST", "/v1/accounts/busy/payments?wait_s=0", small)
            time.sleep(1)
        feed.prices = '{"USD": "1", "EUR": "1"}'
    within(25 if LIAR else 70, lambda: place(0)["state"] not in ("pending", "abandoned"))
    payment = place(0)
    drift = float(other.lane(node)["counters"]["earned"]) - float(node.lane(other)["counters"]["owed"])
    return (
        payment["state"] == "complete" and drift < 1,
        "the next hop is asked, and the payment is complete",
        (
            f"{told(payment)}; the customer has {node.balance('odd')} USD ({node.balance('odd', field='reserved')} reserved), "
            f"the receiver {there.balance()} EUR; drift {drift:.2f}; the next hop is up: {node.peers()['b']['up']}"
        ),
    )


run(case)
