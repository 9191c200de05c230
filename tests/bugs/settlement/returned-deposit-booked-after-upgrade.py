"""A deposit that the node sent back under the first release is reported with exit 0 when it is repeated after the upgrade.

With --control the deposit is made after the upgrade.
"""

import signal
import time

from firm import CONTROL, run
from programs import FIRST_RELEASE


def case(net):
    newest, net.binary = net.binary, FIRST_RELEASE
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "1 USD")
    deposit = ("ledger", "deposit", a.invite, "50", "USD", "--customer", "nobody", "--key", "wire")
    if not CONTROL:
        done = hub.run(*deposit)
        print(f"0.1 exits {done.code}: {done.last_line}")
    time.sleep(2)
    for each in (a, hub):
        each.stop(signal.SIGTERM)
        each.stop_mirrors()
    net.binary = newest
    for each in (hub, a):
        each.start()
    time.sleep(2)
    done = hub.run(*deposit)
    at_hub = a.get("/v1/books")[0]["at_hub"]
    return (
        done.code == 3,
        "exit 3, since the 50 went back",
        f"exit {done.code} ({done.last_line.split(': ', 1)[-1]}), with {at_hub} at the hub",
    )


run(case)
