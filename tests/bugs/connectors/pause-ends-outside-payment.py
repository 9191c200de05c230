"""A pause of the payer's mirrors for just under a packet's life ends a payment to a STREAM receiver for good, with most of its timeout left.

The payment has been waiting for room at the receiver (T04), which comes a moment later.
With --control the mirrors are not paused.
"""

import signal
import time

from journal_rig import run
from operators import need, within


def case(net, control):
    a, _, c = net.line(3)
    shop = {"method": "USD@york", "interledger": {"spsp": True}}
    c.put("/v1/accounts/shop", shop | {"ceiling": "150"})
    details = c.api("POST", "/v1/accounts/shop/spsp")[1]
    order = {
        "key": "rent",
        "to": details["destination_account"],
        "shared_secret": details["shared_secret"],
        "sole_payer": True,
    }
    order |= {"amount": "300", "minimum": "290", "mode": "auto", "timeout_s": 600}
    began = time.monotonic()
    a.api("POST", "/v1/accounts/main/payments?wait_s=0", order)

    def payment():
        return a.get("/v1/accounts/main/payments/rent")

    need("the shop to be full", lambda: payment()["attempts"] > 20 and float(payment()["delivered"]) > 0)
    time.sleep(3)
    for _ in range(0 if control else 3):
        for how, seconds in ((signal.SIGSTOP, 14.8), (signal.SIGCONT, 0)):
            for mirror in a.mirrors:
                mirror.send_signal(how)
            time.sleep(seconds)
        if within(3, lambda: payment()["state"] != "pending"):
            break
    c.put("/v1/accounts/shop", shop)
    within(30, lambda: payment()["state"] != "pending")
    end = payment()
    seen = f"{end['state']} after {time.monotonic() - began:.0f} s of 600, sent {end['sent']}, {end['failure']}"
    return end["state"] != "complete", f"expected `complete` once the shop has room; seen: {seen}"


run(case)
