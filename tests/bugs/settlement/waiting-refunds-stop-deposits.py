"""With about 1,000 of the hub operator's deposits waiting to go back, the node credits no later deposit for anyone.

The refunds wait behind a withdrawal that lacks funds, since the node's own money is in a dead peer's hold. 1,050 deposits
of a cent name an account that does not exist, and then one of 70 names a real one. With --control there are 900.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from firm import CONTROL, run
from operators import Node, link, need, within


def case(net):
    hub = net.hub("york", "USD:2")
    a, b = Node(net, "a", "init", "a", "--hub", hub.invite, "--asset", "USD"), net.node("b", hub, "9000 USD")
    a.start()
    hub.must("ledger", "deposit", a.invite, "1000", "USD")
    link(a, b, "2000 USD")
    b.stop()
    need(
        "a withdrawal",
        lambda: a.api("POST", "/v1/capital/USD@york/withdrawals", {"key": "k", "amount": "1000"})[0] == 200,
    )
    deposit = ("ledger", "deposit", a.invite, "--config", hub.config, "--customer")

    def misdirect(_):
        with suppress(
            subprocess.TimeoutExpired
        ):  # It is booked at once, and the command then waits 5 s for the refund.
            subprocess.run(
                [net.binary, *deposit, "nobody", "0.01", "USD"],
                env=net.environment,
                capture_output=True,
                timeout=0.4,
                check=False,
            )

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(misdirect, range(900 if CONTROL else 1050)))
    done = net.run(*deposit, "main", "70", "USD")
    within(15, lambda: a.balance() == 70)
    seen = f"{a.balance()} after 20 s ({done.last_line.split(': ', 1)[-1][:60]}); problems: {a.get('/v1/status')['problems']}"
    return a.balance() == 70, "main to be credited 70", seen


run(case)
