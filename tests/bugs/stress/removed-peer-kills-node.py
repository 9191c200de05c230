"""Payments wait for a lane that was never funded, and the operator removes that peer. A second later the node aborts.

The payments are a batch of 500, which a second route takes a few at a time. With --control the peer is only frozen.
"""

import sys
import threading

from operators import SetupError, need, network, within
from rawlink import last_panic

CONTROL = "--control" in sys.argv


def main():
    with network() as net:
        a, _, c = net.line(3, hold="100 USD")
        for node, peer in ((a, c), (c, a)):  # A direct link too, on which neither end prepays anything yet.
            lanes = {"USD@york": {"hold": "0", "cap": "500", "largest_packet": "100"}}
            node.put(f"/v1/peers/{peer.name}", {"key": peer.key, "address": f"127.0.0.1:{peer.port}", "lanes": lanes})
        need("the direct route", lambda: len(a.get(f"/v1/accounts/main/quote?to={c.address}&amount=1")["route"]) == 1)
        if not a.pay(c.address, "1").complete:
            raise SetupError("the first payment failed")
        orders = [{"key": f"k{index}", "to": c.address, "amount": "1"} for index in range(500)]
        threading.Thread(target=lambda: a.pay_batch(orders), daemon=True).start()
        need("the payments to wait", lambda: a.get("/v1/status")["pending_payments"] > 200)
        if CONTROL:
            a.put("/v1/peers/c/freeze", {"frozen": True})
        else:
            a.must("peer", "remove", "c")
        died = within(6, lambda: a.process.poll() is not None)
        print("expected the node to run on; saw it " + (f"abort: {last_panic(a)}" if died else "run on"))
        return int(died)


if __name__ == "__main__":
    threading.excepthook = lambda _: None  # The batch breaks off when the node goes.
    try:
        sys.exit(main())
    except SetupError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
