"""A doubt whose next lane is at a retired hub is never judged, and cannot be written off, so the peer's other routes stay shrunk for good.

All are honest. Maker b converts a's payment to c, at hub lima. lima is lost, b restarts with nothing in flight, and lima is retired.
With --control lima stays up.
"""

import time

from operators import Feed, Network, link, need
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    york, lima = net.hub("york", "USD:2"), net.hub("lima", "EUR:2")
    a, b, d = (net.node(name, york, "10000 USD") for name in "abd")
    c = net.node("c", lima, "10000 EUR")
    b.must("join", lima.invite)
    lima.must("ledger", "deposit", b.invite, "10000", "EUR")
    Feed(b, '{"USD": "1", "EUR": "1"}')
    b.restart()
    limits = {"position_limits": {"USD": "10000", "EUR": "10000"}, "depth": "1000000", "loss_budget": "100000"}
    b.put("/v1/maker", {"unit": "USD", "methods": ["USD@york", "EUR@lima"]} | limits)
    for one, other, method in ((a, b, "USD@york"), (b, d, "USD@york"), (b, c, "EUR@lima")):
        link(one, other, f"1000 {method}")
    need("a swap", lambda: a.pay(c.address, "220", minimum="200", mode="whole").complete)
    if not CONTROL:
        lima.stop()
    b.restart()
    if not CONTROL:
        need("lima to be seen down", lambda: "hub lima is down" in b.get("/v1/status")["problems"])
        b.api("DELETE", "/v1/maker")
        b.must("retire-hub", "lima")
        b.run("peer", "remove", "c")
    time.sleep(30)
    charges = b.lane(a).get("charges")
    write_off = b.run("peer", "write-off", "a", "1", "USD").last_line
    payment = a.pay(d.address, "400", 8, minimum="390", mode="whole")
    return payment.complete, "a pays 400 whole to d", f"{payment}; charges {charges}; write-off: {write_off}"


run(case)
