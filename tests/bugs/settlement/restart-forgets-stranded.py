"""A restart forgets that a dead peer's hold is stranded, so the operator can withdraw a customer's money as equity.

Node a's own 1,000 are in the hold of b, which has died, and a customer has 1,000. The limit is lowered, b ignores the
ask to release, and the books rightly show 990 stranded and refuse a withdrawal. After a restart they accept it.
With --control the node is not restarted.
"""

import signal
from decimal import Decimal

from firm import CONTROL, run
from operators import link, need, within


def case(net):
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "1000 USD"), net.node("b", hub, "5000 USD")
    hub.must("ledger", "deposit", a.invite, "1000", "USD")
    link(a, b, "1000 USD")
    books = lambda: {key: a.get("/v1/books")[0][key] for key in ("equity", "stranded", "unbacked", "at_hub")}
    need("the whole hold", lambda: Decimal(a.lane(b)["exposure"]) == 1000, 30)
    b.stop()
    a.must("peer", "limits", "b", "USD", "--hold", "10")
    need("the hold to count as stranded", lambda: Decimal(books()["stranded"]) == 990, 40)
    print("before:", books(), a.run("withdraw", "900", "USD", "--key", "early").last_line)
    if not CONTROL:
        a.stop(signal.SIGTERM)
        a.start()
    need("the hub", lambda: a.get("/v1/books")[0]["reconciled"])
    print("after:", books())
    done = a.run("withdraw", "900", "USD", "--key", "dividend")
    within(30, lambda: Decimal(books()["stranded"]) == 990)
    last = books()
    seen = f"exit {done.code} ({done.last_line[:60]}), {last['at_hub']} at the hub for the customer's 1000, {last['unbacked']} unbacked"
    return done.code == 3, "the withdrawal of 900 to be refused", seen


run(case)
