"""A maker near a limit loses a swap in flight at a crash of under a second, with only honest nodes.

Two senders swap through a maker that may sell 220 EUR. `near` has swapped 100. A swap of 100 from `far` is in flight, and the receiver takes it.
`near` sends another 100 just as the maker dies, so that the maker never reads it; it would have been refused. After the start both are re-sent. `near`'s line is
shorter, so its bundle comes first, is priced without sparing the last run's swaps, and takes the room. `far`'s true repeat is then counted as 20.
With --funds the maker's own money is the limit, and not its position. With --control `near` sends no second swap.
"""

import signal
import sys
import threading
import time
from decimal import Decimal

from neighbour import link_over_line
from operators import Feed, Network, link, need
from wire import CONTROL, run

FUNDS = "--funds" in sys.argv


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2", "EUR:2")
    near, far = (net.node(name, hub, "10000 USD") for name in ("near", "far"))
    receiver, maker = net.node("receiver", hub, "10000 EUR"), net.maker("maker", hub, "10000 USD")
    hub.deposit(maker, "10000 EUR")
    hub.must("ledger", "deposit", maker.invite, "220" if FUNDS else "10000", "EUR")
    Feed(maker, '{"EUR": "1"}')
    maker.restart()
    terms = {"unit": "USD", "methods": ["USD@york", "EUR@york"], "depth": "100000", "loss_budget": "100000"}
    maker.put("/v1/maker", terms | {"position_limits": {"USD": "10000", "EUR": "10000" if FUNDS else "220"}})
    link(near, maker, "1000 USD@york")
    link_over_line(net, far, maker, {"USD@york": {"hold": "1000", "cap": "500", "largest_packet": "100"}}, 0.1)
    link(maker, receiver, "1000 EUR@york")
    for sender in (near, far):
        need("a payment", lambda: sender.pay(receiver.address, "1", minimum="0.9").complete)
    results = {}

    def swap(sender):
        results[sender.name] = sender.pay(receiver.address, "100", 12, minimum="75", mode="whole")

    swap(near)
    need("the first swap", lambda: results["near"].complete, 0)
    paying = [threading.Thread(target=swap, args=(it,)) for it in (far, near)[: 1 if CONTROL else 2]]
    receiver.process.send_signal(signal.SIGSTOP)  # Only to hold the swap in flight for a moment.
    paying[0].start()
    need("the swap to leave", lambda: Decimal(maker.lane(receiver)["flying_out"]["value"]) > 90, 2)
    time.sleep(0.02)
    maker.process.send_signal(signal.SIGSTOP)  # A machine that dies is silent.
    began = time.time()
    for thread in paying[1:]:
        thread.start()
    time.sleep(0.1)
    maker.stop()
    receiver.process.send_signal(signal.SIGCONT)
    maker.start()
    outage = time.time() - began
    for thread in paying:
        thread.join()
    time.sleep(3)
    earned, owed = (
        Decimal(receiver.lane(maker)["counters"]["earned"]),
        Decimal(maker.lane(receiver)["counters"]["owed"]),
    )
    told = "; ".join(f"{name}: {it}" for name, it in results.items())
    return (
        earned == owed,
        "no drift after an outage under 4 s",
        f"after {outage:.1f} s the maker lost {earned - owed:f} EUR (it owes {owed:f}). {told}",
    )


run(case)
