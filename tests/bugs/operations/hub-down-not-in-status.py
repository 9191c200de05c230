"""After a restart, `status` and the metrics say nothing of a hub that is down, if the node has no lane there.

The node's customers have their balances at that hub, and deposits and payouts there are stuck. With --control the
node is not restarted, and the same outage is reported.
"""

import time

from operators import link, network
from pairs import run


def main(control):
    with network() as net:
        york, oslo = net.hub("york", "USD:2"), net.hub("oslo", "NOK:2")
        a, b = net.node("a", york, "1000 USD"), net.node("b", york, "1000 USD")
        link(a, b, "100 USD")
        a.must("join", oslo.invite)
        a.open_account("kari", "NOK@oslo")
        oslo.must("ledger", "deposit", a.invite, "5000", "NOK", "--customer", "kari")
        oslo.stop()
        if not control:
            a.restart()
        time.sleep(12)
        problems = a.get("/v1/status?probe=true")["problems"]
        up = [
            line
            for line in a.request("GET", "/metrics", None)[1].decode().splitlines()
            if line.startswith("tallow_hub_up")
        ]
        print(
            f"a customer has {a.balance('kari')} NOK@oslo; expected 'hub oslo is down' and a hub_up of 0; saw {problems} and {up}"
        )
        return "hub oslo is down" not in problems


run(main)
