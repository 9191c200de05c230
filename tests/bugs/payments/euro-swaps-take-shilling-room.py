"""A sender's swaps into euros are taken off the maker's room for shillings, so its payments in pieces to KES never begin.

The maker has room for 1,500 USD of KES, and nobody else buys any. The payer's node pays 100 USD into EUR about 20 times a second.
A payment of 1,400 USD to KES in mode `auto` then fails. With --control the same euro payments come from another node.
"""

import threading
import time

from operators import Feed, Network, link, need
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2", "EUR:2", "KES:2")
    payer, other = (net.node(name, hub, "1000000 USD") for name in ("payer", "other"))
    maker = net.maker("maker", hub, "1000000 USD", "1000000 EUR", "1000000 KES")
    paris, nairobi = net.node("paris", hub, "1000000 EUR"), net.node("nairobi", hub, "1000000 KES")
    Feed(maker, '{"EUR": "1", "KES": "0.01"}')
    maker.restart()
    terms = {"unit": "USD", "methods": ["USD@york", "EUR@york", "KES@york"], "depth": "100000", "loss_budget": "10000"}
    maker.put("/v1/maker", terms | {"position_limits": {"USD": "1000000", "EUR": "1000000", "KES": "150000"}})
    for node, hold in ((payer, "20000 USD"), (other, "20000 USD"), (paris, "20000 EUR"), (nairobi, "100000 KES")):
        link(node, maker, f"{hold}@york")
    busy, done, euros = other if CONTROL else payer, threading.Event(), []
    need("quotes", lambda: busy.quote(paris.address, "1") and payer.quote(nairobi.address, "1"))

    def pay_euros() -> None:
        while not done.wait(0.04):
            euros.append(busy.pay(paris.address, "100", minimum="90").complete)

    (load := threading.Thread(target=pay_euros)).start()
    time.sleep(2)
    paid = payer.pay(nairobi.address, "1400", 15, minimum="130000", mode="auto")
    done.set()
    load.join()
    return (
        paid.complete,
        "1,400 USD arrive as shillings",
        f"{paid}; beside it {sum(euros)} of {len(euros)} payments to EUR",
    )


run(case)
