"""A maker is at its long limit. Cash is credited and banked, and then the credit is reversed and the cash taken out.

The maker's own KES are the same as before, so the limit should stay shut. With --control the cash was never banked.
"""

import time
from decimal import Decimal

from operators import Feed, Network, need
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2", "KES:2")
    maker = net.node("maker", hub, "1000000 KES", "1 USD")
    hub.must("ledger", "deposit", maker.invite, "100000", "USD")
    Feed(maker, '{"KES": "0.02"}')
    maker.restart()
    terms = {"unit": "USD", "methods": ["USD@york", "KES@york"], "depth": "5000", "loss_budget": "10"}
    maker.put("/v1/maker", terms | {"position_limits": {"USD": "100000", "KES": "100000"}, "reprice_ms": 100})
    need("a price", lambda: maker.quote("USD@york", "100"))

    def buy_all() -> Decimal:
        bought = Decimal()
        while (swap := maker.pay("USD@york", "10000", timeout_s=1)).complete:
            bought += swap.sent
        return bought

    bought = buy_all()
    maker.must("deposit", "100000", "KES@york", "--key", "cash")
    if not CONTROL:
        hub.must("ledger", "deposit", maker.invite, "100000", "KES")
        time.sleep(1)
    maker.must("reverse", "cash")
    if not CONTROL:
        hub.must("ledger", "withdraw", maker.invite, "100000", "KES")
    time.sleep(1)
    bought += buy_all()
    return 0 < bought <= 100000, "at most 100000 KES to be bought", f"{bought:.0f}"


run(case)
