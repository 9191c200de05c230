"""After a plain restart a node gets no price for as long as its relay holds an older snapshot, though the maker is up.

sender - relay - maker, whose prices are valid for 30 s. The sender quotes, restarts, and 5 s later pays 10 USD. The relay
answers every ask from its copy, which the sender must refuse. With --control the sender is not restarted.
"""

import signal
import time

from firm import CONTROL, run
from operators import link, need


def case(net):
    corridor = net.corridor("200 USD", "26000 KES", '{"KES": "0.00775"}', valid_ms=30000)
    relay, to = corridor.sender, corridor.receiver.address
    sender = net.node("payer", net.hubs[0], "2000 USD")
    sender.put("/v1/trusted-makers", {"makers": [corridor.maker.get("/v1/status")["id"]]})
    link(sender, relay, "200 USD@york")
    relay.restart()
    time.sleep(6)
    need("a quote", lambda: sender.quote(to, "10"))
    if not CONTROL:
        sender.stop(signal.SIGTERM)
        sender.start()
    time.sleep(5)
    paid = sender.pay(to, "10", timeout_s=40)
    refused = sender.get("/v1/prices")["counters"]["rejected"]
    return (
        paid.complete and paid.seconds < 3,
        "the swap within one repricing, 1 s",
        f"{paid}; snapshots refused: {refused}",
    )


run(case)
