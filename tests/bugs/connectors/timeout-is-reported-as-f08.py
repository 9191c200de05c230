"""A payment to an outside receiver that only runs out of time ends with F08, from the refusal that sized its packets.

No fault is needed: the receiver takes 0.3 s for each packet. With --control the payment names a packet size that fits.
"""

import time

from operators import Network, need
from outside import Receiver, connect, pay, told
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    need("a payment", lambda: a.pay(b.address, "1").complete)
    receiver = Receiver()
    connect(a, b, lambda packet: time.sleep(0.3) or receiver.answer(packet))
    link = b.get("/v1/settings")["accounts"]["bank"]["interledger"] | {"token": "outgoing"}
    b.put("/v1/accounts/bank", {"method": "USD@york", "largest_packet": "5", "interledger": link})
    to, secret = receiver.details("bruno")
    order = {"to": to, "shared_secret": secret, "amount": "100", "minimum": "99", "timeout_s": 3}
    payment = pay(a, "rent", **order, **({"packet": "5"} if CONTROL else {}))
    need("a part to arrive", lambda: payment["state"] == "partial", 0)
    held = payment["failure"]["code"][0] in "TR"
    return held, "a T or R code for a payment whose time ran out", f"{told(payment)}, in {payment['packets']} packets"


run(case)
