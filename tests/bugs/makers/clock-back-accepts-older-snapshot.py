"""A node whose clock is set back across a crash accepts a snapshot with a lower sequence number than one it has passed on.

`relay` holds a snapshot of the maker. The price moves, and `sender` takes a newer one from the maker and hands it to
`payer`. It crashes within the second, loses its link to the maker, and starts with its clock a few seconds back. It then
takes relay's old snapshot, and quotes by it. With --control the clock is not set back. Needs `cc`.
"""

import time

from firm import CONTROL, run
from operators import Clock, link, need, within


def case(net):
    corridor = net.corridor("200 USD", "26000 KES", '{"KES": "0.00775"}', valid_ms=30000)
    sender, maker = corridor.sender, corridor.maker
    relay, payer = (net.node(name, net.hubs[0], "2000 USD") for name in ("relay", "payer"))
    for node in (relay, payer):
        node.put("/v1/trusted-makers", {"makers": [maker.get("/v1/status")["id"]]})
    for one, other in ((relay, maker), (sender, relay), (payer, sender)):
        link(one, other, "200 USD@york")
    clock = Clock(sender)
    sender.restart()

    def quote(node, seconds=5):
        """The sequence number and the mid price behind a quote."""
        if within(seconds, lambda: node.quote(corridor.receiver.address, "10")):
            snapshot = node.get("/v1/prices")["snapshots"][0]
            return snapshot["sequence"], snapshot["ladders"][0]["mid"]

    time.sleep(6)
    began = time.time()
    time.sleep(1.5)
    need("relay's quote", lambda: quote(relay))
    corridor.feed.prices = '{"KES": "0.00785"}'
    time.sleep(2)
    passed_on = quote(payer)
    sender.stop()
    need("the newer snapshot to have passed", lambda: passed_on and passed_on[1] == "0.00785", 0)
    maker.must("peer", "remove", "sender")
    clock.set_ahead(0 if CONTROL else int(began - time.time() - 1))
    sender.start()
    after = quote(sender, 12)
    print(f"the clock is off by {clock.offset} s; refused: {sender.get('/v1/prices')['counters']['rejected']}")
    return (
        not after or after[0] >= passed_on[0],
        f"no quote by a snapshot older than {passed_on}",
        f"a quote by {after}",
    )


run(case)
