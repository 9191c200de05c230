"""A lane's `bound` and `exposure` leave out a top-up whose answer was lost, so they show less than the peer can take.

Node a pays 800 over a hold of 1,000. The hub makes the top-up, and a's connection to it is cut before the answer.
The operator then lowers the hold to 100. With --control the connection is cut after the answer.
"""

import signal
import time
from decimal import Decimal

from journal_rig import Proxy, run
from operators import HOST, link, need


def case(net, control):
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "10000 USD"), net.node("b", hub, "10000 USD")
    proxy = Proxy(net, hub.port)
    a.put("/v1/hubs/york", a.get("/v1/settings")["hubs"]["york"] | {"address": f"{HOST}:{proxy.port}"})
    a.restart()
    link(a, b, "1000 USD")

    def prepaid():
        hold = next(hold for name, hold in hub.must("ledger", "holds", "--json").json() if name["payer"] == a.key)
        return Decimal(hold["funded"]) - Decimal(hold["released"]) - 800

    need("a route", lambda: a.quote(b.address, "1"))
    hub.process.send_signal(signal.SIGSTOP)
    need("a payment", lambda: a.pay(b.address, "800", mode="auto").complete, 0)
    time.sleep(0.5)
    proxy.is_cut = not control
    hub.process.send_signal(signal.SIGCONT)
    need("the top-up", lambda: prepaid() > 500)
    time.sleep(0.5)
    proxy.is_cut = True
    b.stop()
    a.must("peer", "limits", "b", "USD@york", "--hold", "100")
    time.sleep(12)
    lane, held = a.lane(b), prepaid()
    print(a.must("peers").out)
    return (
        Decimal(lane["bound"]) < held,
        f"expected a bound of at least the {held} that b can take beyond its due; seen: bound {lane['bound']}, exposure {lane['exposure']}",
    )


run(case)
