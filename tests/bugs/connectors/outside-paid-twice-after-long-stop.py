"""A STREAM receiver takes a packet twice when the sender's node is killed with it out, and stays down for 45 s.

a pays the SPSP details of `shop` at b, 2,000 USD in packets of 10. After the restart a sends its journalled packet again,
long after its expiry, with a new deadline. b has forgotten its Fulfill by then, so it takes the packet as a new one.
With --control a is down for 5 s only.
"""

import signal
import sys
import time
from decimal import Decimal

from operators import SetupError, need, network

try:
    with network() as net:
        a, b = net.line(2, hold="3000 USD")
        b.open_account("shop", "USD")
        details = b.api("POST", "/v1/accounts/shop/spsp")[1]
        order = {
            "key": "bill",
            "to": details["destination_account"],
            "shared_secret": details["shared_secret"],
            "sole_payer": True,
            "amount": "2000",
            "minimum": "2000",
            "packet": "10",
            "mode": "auto",
            "timeout_s": 300,
        }
        a.api("POST", "/v1/accounts/main/payments?wait_s=0", order)
        while not b.balance("shop"):
            pass
        b.process.send_signal(signal.SIGSTOP)  # For a moment, so that a packet is surely out at the kill.
        time.sleep(0.2)
        if not 0 < Decimal(a.get("/v1/accounts/main/payments/bill")["sent"]) < 1990:
            raise SetupError("the payment was not under way")
        a.process.send_signal(signal.SIGSTOP)
        b.process.send_signal(signal.SIGCONT)
        time.sleep(0.2)
        a.stop()
        time.sleep(5 if "--control" in sys.argv else 45)
        a.start()
        need("the payment to end", lambda: a.get("/v1/accounts/main/payments/bill")["state"] != "pending", 40)
        time.sleep(3)
        paid, got = a.get("/v1/accounts/main/payments/bill"), b.balance("shop")
        print(
            f"expected: shop has what the payer is told; seen: {paid['state']}, sent {paid['sent']}, delivered {paid['delivered']},",
            f"shop has {got}, a's loss on the lane is {a.lane(b)['loss']}",
        )
        sys.exit(0 if got == Decimal(paid["delivered"]) else 1)
except SetupError as error:
    print(f"set-up failed: {error}")
    sys.exit(2)
