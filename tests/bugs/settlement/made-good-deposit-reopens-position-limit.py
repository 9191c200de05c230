"""A maker is at its position limit. Its hub loses a customer's deposit, which is made good as the guide says.

The maker's own KES are the same as before, so the limit should stay shut. With --control the hub loses nothing.
"""

import time
from decimal import Decimal

from operators import Feed, Network, need
from restores import has_hub, restore, save, start_accepting_loss
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2", "KES:2")
    maker = net.node("maker", hub, "100000 USD", "1 KES")
    hub.must("ledger", "deposit", maker.invite, "1000000", "KES")
    Feed(maker, '{"KES": "0.005"}')
    maker.restart()
    terms = {"unit": "USD", "methods": ["USD@york", "KES@york"], "depth": "5000", "loss_budget": "10"}
    maker.put("/v1/maker", terms | {"position_limits": {"USD": "100000", "KES": "100000"}, "reprice_ms": 100})
    need("a price", lambda: maker.quote("KES@york", "1"))

    def sell_out() -> Decimal:
        sold = Decimal()
        while (swap := maker.pay("KES@york", "50", timeout_s=1)).complete:
            sold += swap.delivered
        return sold

    sold = sell_out()
    save(hub, "old")
    hub.start()
    hub.deposit(maker, "100000 KES")
    if not CONTROL:
        restore(hub, "old")
        start_accepting_loss(hub)
        need("the node to rejoin", lambda: has_hub(maker))
        hub.must("ledger", "deposit", maker.invite, "100000", "KES", "--key", "make-good:1")
    time.sleep(2)
    sold += sell_out()
    return sold <= 100000, "at most 100000 KES to be sold", f"{sold:.0f}"


run(case)
