"""A maker has sold its limit of KES. A customer's deposit of KES comes with no memo, and the operator then credits it.

The maker's own KES are the same as before, so the limit should stay shut. With --control the credit comes first.
"""

import time
from decimal import Decimal

from frame import run
from operators import Feed, Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2", "KES:2")
    maker = net.maker("maker", hub, "10000 USD", "1000000 KES")
    Feed(maker, '{"KES": "0.01"}')
    maker.restart()
    limits = {"position_limits": {"USD": "100000", "KES": "100000"}, "loss_budget": "1000", "depth": "1000000"}
    maker.put("/v1/maker", {"unit": "USD", "methods": ["USD@york", "KES@york"], "reprice_ms": 100} | limits)
    need("a price", lambda: maker.quote("KES@york", "1"))

    def sell_all() -> Decimal:
        swaps = [maker.pay("KES@york", "100", timeout_s=1)]
        while swaps[-1].complete:
            swaps.append(maker.pay("KES@york", "100", timeout_s=1))
        return sum((swap.delivered for swap in swaps), Decimal())

    sold = sell_all()
    steps = [(hub, "ledger", "deposit", maker.invite, "100000", "KES"), (maker, "deposit", "100000", "KES@york")]
    for who, *command in reversed(steps) if control else steps:
        who.must(*command)
        time.sleep(1)
    sold += sell_all()
    return 0 < sold <= 100000, f"expected at most 100000 KES to be sold; seen: {sold:.0f}"


run(case)
