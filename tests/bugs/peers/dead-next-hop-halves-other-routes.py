"""A node that dies with one payment on its way stops its sender's whole payments to other, live nodes, for as long as it is down.

a - b, and b - c, b - d, all at `--hold 1000`, so 437 may go whole. The hub is up throughout. c's machine is lost with 400
from a in flight. Half a minute later a pays d 400. With --control c dies with nothing in flight.
"""

import signal
import sys
import time

from operators import SetupError, await_departure, link, need, network

try:
    with network() as net:
        a, b, c = net.line(3)
        d = net.node("d", net.main_hub, "10000 USD")
        link(b, d, "1000 USD")
        need("a payment to d", lambda: a.pay(d.address, "400").complete)
        need("a payment to c", lambda: a.pay(c.address, "1").complete)
        c.process.send_signal(signal.SIGSTOP)
        if "--control" not in sys.argv:
            a.api("POST", "/v1/accounts/main/payments?wait_s=0", {"key": "k", "to": c.address, "amount": "400"})
            await_departure([a, b, c], above=390)
        c.stop()
        time.sleep(30)
        outcome = a.pay(d.address, "400", 30)
        doubt = [charge["in_doubt"] for charge in b.lane(a).get("charges", [])]
        print(
            f"expected: complete; seen: {outcome}; b has {doubt} in doubt, and names {b.get('/v1/status')['problems']}"
        )
        sys.exit(0 if outcome.complete else 1)
except SetupError as error:
    print(f"set-up failed: {error}")
    sys.exit(2)
