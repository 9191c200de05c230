"""A node that restarts with a bundle out shows that bundle as a loss, and lets it be written off. It then counts it too.

`owed` stays above the peer's `earned` for good, and the node keeps a hold limit plus that amount in the peer's hold.
With --control the node is not restarted.
"""

import signal
import time
from decimal import Decimal

from journal_rig import run
from operators import await_departure, need, within


def case(net, control):
    a, b, c = net.line(3)
    order = {"key": "rent", "to": c.address, "amount": "400", "minimum": "390", "timeout_s": 60}
    a.pay(c.address, "1")
    c.process.send_signal(signal.SIGSTOP)
    a.api("POST", "/v1/accounts/main/payments?wait_s=0", order)
    await_departure([a, b, c], 2, above=390)
    if not control:
        a.stop()
    c.process.send_signal(signal.SIGCONT)
    need("the relay to capture", lambda: Decimal(b.lane(a)["counters"]["hold_in"]["captured"]) >= 400)
    b.process.send_signal(signal.SIGSTOP)  # The link comes back a little after the hub's connection.
    if not control:
        a.start()
    within(2, lambda: Decimal(a.lane(b)["loss"]))
    shown = a.lane(b)["loss"]
    if Decimal(shown):
        a.must("peer", "write-off", "b", f"{Decimal(shown):.2f}", "USD")
    b.process.send_signal(signal.SIGCONT)
    need("the payment", lambda: a.get("/v1/accounts/main/payments/rent")["state"] == "complete")
    time.sleep(3)
    ours, theirs = a.lane(b), b.lane(a)
    owed, earned = Decimal(ours["counters"]["owed"]), Decimal(theirs["counters"]["earned"])
    seen = f"a loss of {shown} shown; then owed {owed} against earned {earned}, exposure shown {ours['exposure']}"
    return owed > earned, f"expected owed <= earned; seen: {seen}, the peer can spend {theirs['receivable']}"


run(case)
