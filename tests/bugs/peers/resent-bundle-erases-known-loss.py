"""A bundle that is sent again erases a lane's known loss, which can then be withdrawn out of customers' money.

Relay b has 450 of its own, and loses them to c in a pause of 17 s. Its books show that, and refuse a withdrawal. Later
c restarts while a payment of b's customer is on its way to it, so b sends that bundle again. Until c has captured, the
books show the 450 as equity, and the same withdrawal is paid. With --control c does not restart.
"""

import signal
import time
from decimal import Decimal

from journal_rig import run
from operators import Network, await_departure, link, need, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a, b, c = (net.node(name, hub, "10000 USD") for name in "abc")
    hub.must("ledger", "deposit", b.invite, "450", "USD")
    link(a, b, "2000 USD")
    link(b, c, "2000 USD")
    need("a route", lambda: a.quote(c.address, "1"))

    def books() -> dict[str, str]:
        row = b.get("/v1/books")[0]
        return {key: row[key] for key in ("equity", "stranded", "unbacked")} | {"loss": b.lane(c)["loss"]}

    c.process.send_signal(signal.SIGSTOP)
    a.api("POST", "/v1/accounts/main/payments?wait_s=0", {"key": "k", "to": c.address, "amount": "450"})
    await_departure([a, b, c])
    b.process.send_signal(signal.SIGSTOP)
    c.process.send_signal(signal.SIGCONT)
    time.sleep(17)
    b.process.send_signal(signal.SIGCONT)
    need("the loss to show", lambda: Decimal(b.lane(c)["loss"]) > 440, 40)
    need("the link", lambda: b.quote(c.address, "1") and b.get("/v1/books")[0]["reconciled"])
    early = b.run("withdraw", "400", "USD", "--key", "early")
    print("after the loss:", books(), f"withdrawal: exit {early.code}")

    c.process.send_signal(signal.SIGSTOP)
    b.api("POST", "/v1/accounts/main/payments?wait_s=0", {"key": "rent", "to": c.address, "amount": "450"})
    need("the payment to leave b", lambda: Decimal(b.lane(c)["flying_out"]["value"]))
    if control:
        c.process.send_signal(signal.SIGCONT)
    else:
        c.restart()
    need("the payment", lambda: b.get("/v1/accounts/main/payments/rent")["state"] == "complete")
    print("after a payment to c:", books())
    done = b.run("withdraw", "400", "USD", "--key", "dividend")
    within(30, lambda: Decimal(b.lane(c)["loss"]) > 440)
    seen = f"exit {done.code} ({done.last_line[:50]}), and once c had captured {books()}"
    return done.code == 0, f"expected the withdrawal of 400 to be refused, as it was before; seen: {seen}"


run(case)
