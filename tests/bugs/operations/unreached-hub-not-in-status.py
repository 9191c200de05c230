"""`status` names no problem, and there is no `tallow_hub_up`, for a hub that this version has never reached.

A node with customers' money at its hub, and no lane there, is upgraded from 4724764 while the hub is down.
With --joined there is no upgrade: the node has joined a second hub, which is down. With --control the hub goes down afterwards.
"""

import sys
import time

from operators import network
from pairs import call, run
from programs import SECOND_RELEASE


def main(control: bool) -> bool:
    with network() as net:
        new, is_joined = net.binary, "--joined" in sys.argv
        if not is_joined:
            net.binary = SECOND_RELEASE
        hub = net.hub("york", "USD:2")
        a = net.node("a", hub, "100 USD")
        net.binary = new
        if is_joined:
            hub = net.hub("leeds", "EUR:2")
            a.must("join", hub.invite)
            a.open_account("shop", "EUR@leeds")
            if control:
                hub.must("ledger", "deposit", a.invite, "5", "EUR", "--customer", "shop")
        if not control:
            hub.stop()
        a.restart()
        time.sleep(2)
        hub.stop()
        time.sleep(6)
        problems = a.get("/v1/status?probe=true")["problems"]
        metrics = [
            line for line in call(a.config, "GET", "/metrics")[1].splitlines() if line.startswith("tallow_hub_up")
        ]
        print(f"expected the problem 'hub {hub.name} is down': {problems}, {metrics}")
        return f"hub {hub.name} is down" not in problems


run(main)
