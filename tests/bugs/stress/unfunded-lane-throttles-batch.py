"""A direct lane that has no credit slows a batch to about 50 payments a second, though a funded route has room.

Those that meet a full second route once wait in the direct lane's line. With --control there is no direct lane.
"""

import collections
import sys
import time

from operators import SetupError, need, network

COUNT = 2000


def main():
    with network() as net:
        a, _, c = net.line(3, hold="1000 USD")
        for node, peer in () if "--control" in sys.argv else ((a, c), (c, a)):
            lanes = {"USD@york": {"hold": "0", "cap": "500", "largest_packet": "100"}}
            node.put(f"/v1/peers/{peer.name}", {"key": peer.key, "address": f"127.0.0.1:{peer.port}", "lanes": lanes})
        hops = 2 if "--control" in sys.argv else 1
        need("the route", lambda: len(a.get(f"/v1/accounts/main/quote?to={c.address}&amount=1")["route"]) == hops)
        if not a.pay(c.address, "1").complete:
            raise SetupError("the first payment failed")
        began = time.monotonic()
        outcomes = a.pay_batch([{"key": f"k{index}", "to": c.address, "amount": "1"} for index in range(COUNT)])
        seconds = time.monotonic() - began
        ends = collections.Counter(
            it["payment"]["state"] if "payment" in it else it["error"]["code"] for it in outcomes
        )
        print(f"expected {COUNT} payments to complete in a few seconds; saw {dict(ends)} after {seconds:.1f} s")
        return int(seconds > 10)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SetupError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
