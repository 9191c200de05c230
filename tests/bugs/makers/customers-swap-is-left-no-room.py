"""A maker sells twice its position limit, or twice its own money, after a short crash under a swap of its own customer. All nodes are honest.

The maker may sell 110 EUR. Its customer's swap of 100 is in flight to `one`, which takes it. The maker is killed and started, and `one` is slow for 2 s.
Meanwhile the customer swaps 100 more to `two`. Nothing keeps room for the first, and its repeat is then counted past every limit.
With --funds the maker's own money is the limit. With --control the maker is not killed.
"""

import signal
import sys
import time
from decimal import Decimal

from operators import Feed, Network, carries, link, need
from wire import CONTROL, run

FUNDS = "--funds" in sys.argv


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2", "EUR:2")
    one, two = (net.node(name, hub, "10000 EUR") for name in ("one", "two"))
    maker = net.maker("maker", hub, "10000 USD")
    maker.open_account("saver", "EUR@york")
    hub.must("ledger", "deposit", maker.invite, "10000", "EUR", "--customer", "saver")
    hub.must("ledger", "deposit", maker.invite, "110" if FUNDS else "10000", "EUR")
    Feed(maker, '{"EUR": "1"}')
    maker.restart()
    terms = {"unit": "USD", "methods": ["USD@york", "EUR@york"], "depth": "100000", "loss_budget": "100000"}
    maker.put("/v1/maker", terms | {"position_limits": {"USD": "10000", "EUR": "10000" if FUNDS else "110"}})
    for receiver in (one, two):
        link(maker, receiver, "1000 EUR@york")
        need("a payment", lambda: maker.pay(receiver.address, "1", minimum="0.9").complete)
    one.process.send_signal(signal.SIGSTOP)
    order = {"key": "first", "to": one.address, "amount": "100", "minimum": "75", "timeout_s": 30, "mode": "whole"}
    maker.api("POST", "/v1/accounts/main/payments?wait_s=0", order)
    need("the swap to leave", lambda: Decimal(maker.lane(one)["flying_out"]["value"]) > 90, 2)
    time.sleep(0.1)
    if not CONTROL:
        maker.restart()
        need("a link", lambda: carries(maker, two))
    second = maker.pay(two.address, "100", 2, minimum="75", mode="whole")
    one.process.send_signal(signal.SIGCONT)
    first = maker.api("POST", "/v1/accounts/main/payments?wait_s=20", order)[1]
    time.sleep(1)
    sold = sum(Decimal(maker.lane(it)["counters"]["owed"]) for it in (one, two))
    return sold <= 110, "at most 110 EUR sold", f"{sold:f} sold. The first is {first['state']}, the second {second}"


run(case)
