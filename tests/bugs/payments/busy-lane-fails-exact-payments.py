"""Payments of an exact amount, each at its own quote, fail at once with F04 when the node's lane is merely busy.

a pays c through b, whose fee is 0.1%. Twelve payments that each deliver 299.70 go in one batch, in the mode auto, with the
quoted cost as their limit. The lane has room for one at a time, and c is paused for half a second.
--control sends them in the mode whole, which waits its turn.
"""

import signal
import threading
from collections import Counter

from firm import CONTROL, must, run
from operators import Network, need


def case(net: Network) -> tuple[bool, str, str]:
    a, b, c = net.line(3)
    must(b, "PUT", "/v1/fee", {"fee_ppm": 1000})
    need("the fee to be known", lambda: (a.quote(c.address, "100") or 100) < 99.95)
    mode = "whole" if CONTROL else "auto"
    cost = must(a, "GET", f"/v1/accounts/main/quote?to={c.address}&deliver=299.7&mode={mode}")["amount"]
    order = {"to": c.address, "amount": cost, "deliver": "299.7", "mode": mode}
    need("a first payment", lambda: a.pay(c.address, "1").complete)
    c.process.send_signal(signal.SIGSTOP)
    threading.Timer(0.5, c.process.send_signal, [signal.SIGCONT]).start()
    rows = a.pay_batch([order | {"key": f"k{n}"} for n in range(12)])
    paid = [row.get("payment") or {"state": "refused", "failure": row["error"]} for row in rows]
    ends = Counter(
        it["state"] + (" ({code}: {message})".format(**it["failure"]) if it["failure"] else "") for it in paid
    )
    return ends["complete"] == 12, f"12 complete, at the quote of {cost}", str(dict(ends))


run(case)
