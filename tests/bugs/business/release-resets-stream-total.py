"""A payment ends `failed`, with nothing charged, though the receiver has all of it: releasing a review resets the STREAM total.

a -> b -> c pays the SPSP details of a screened account. The relay b is killed with the one packet out, and stays down
for 65 s. c's operator releases the review meanwhile. When b is back, a asks for the total, hears 0, and drops its doubt.
With --control the review is released after the payment has ended.
"""

import sys
import time
from decimal import Decimal
from signal import SIGCONT, SIGSTOP

from operators import SetupError, await_departure, need, network

try:
    with network() as net:
        a, b, c = net.line(3)
        c.open_account("shop", "USD")
        c.put("/v1/accounts/shop/screening", {"screened": True})
        details, path = c.api("POST", "/v1/accounts/shop/spsp")[1], "/v1/accounts/main/payments"
        need("a first payment", lambda: a.pay(c.address, "1").complete)
        order = {
            "key": "bill",
            "to": details["destination_account"],
            "shared_secret": details["shared_secret"],
            "sole_payer": True,
            "amount": "50",
            "minimum": "49",
            "mode": "auto",
        }
        # Pauses place the kill: after the greeting, and with the money on its way from b to c.
        c.process.send_signal(SIGSTOP)
        a.api("POST", f"{path}?wait_s=0", order)
        need("the greeting to leave b", lambda: b.lane(c)["flying_out"]["count"])
        a.process.send_signal(SIGSTOP)
        c.process.send_signal(SIGCONT)
        need("its answer to reach b", lambda: not b.lane(c)["flying_out"]["count"])
        c.process.send_signal(SIGSTOP)
        a.process.send_signal(SIGCONT)
        await_departure([a, b, c])
        b.process.send_signal(SIGSTOP)
        c.process.send_signal(SIGCONT)
        need("the packet to arrive", lambda: c.balance("shop", field="held"), 3)
        b.stop()
        release = f"/v1/accounts/shop/reviews/{c.get('/v1/reviews')['reviews'][0]['id']}/release"
        time.sleep(62)
        if "--control" not in sys.argv and c.api("POST", release)[0] != 200:
            raise SetupError("the review was not released")
        b.start()
        need("the payment to end", lambda: a.get(f"{path}/bill")["state"] not in ("pending", "abandoned"), 45)
        c.api("POST", release)
        paid, got = a.get(f"{path}/bill"), c.balance("shop")
        print(
            f"expected: shop has what the payer is told; seen: {paid['state']}, sent {paid['sent']}, delivered {paid['delivered']}, and shop has {got}"
        )
        sys.exit(0 if got == Decimal(paid["delivered"]) else 1)
except SetupError as error:
    print(f"set-up failed: {error}")
    sys.exit(2)
