"""A drained node refuses all work, while /ready is 204, tallow_ready is 1 and `status` names no problem.

`POST /v1/drain` lasts until the next start. With --control the node is not drained, and pays.
"""

import time

from operators import network
from pairs import run


def main(control):
    with network() as net:
        a, b = net.line(2)
        if not control:
            a.api("POST", "/v1/drain")
        time.sleep(3)
        payment = a.pay(b.address, "1")
        ready, problems = a.request("GET", "/ready", None)[0], a.get("/v1/status")["problems"]
        gauge = [
            line
            for line in a.request("GET", "/metrics", None)[1].decode().splitlines()
            if line.startswith("tallow_ready")
        ]
        print(
            f"a payment is {payment.state} ({payment.why}); expected /ready to be 204 only while it takes requests; saw {ready}, {gauge}, problems {problems}"
        )
        return not payment.complete and ready == 204


run(main)
