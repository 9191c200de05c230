"""Behind a flat fee, a bill is overpaid if the payer's limit is over the route's largest packet and the bill is under it.

The connector keeps 0.30 of each packet, packets are at most 100, and the wallet counts in billionths. A bill of 95 with a
limit of 110 brings 95.22. --control allows 100. With --small the bill is 0.25 and the limit 1, and the payment fails.
"""

import sys
from decimal import Decimal

from operators import Network, need
from outside import CONTROL, Wallet, allow_loopback_pointers, connect, pay, run, told
from wire import Reader, octets

FEE = 300_000_000


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    allow_loopback_pointers(a)
    need("a payment", lambda: a.pay(b.address, "1").complete)
    wallet = Wallet(net, scale=9)

    def carry(packet: bytes) -> bytes:
        body = Reader(packet[1:]).octets()
        return wallet.answer(packet[:1] + octets(max(0, int.from_bytes(body[:8]) - FEE).to_bytes(8) + body[8:]))

    connect(a, b, carry)
    due, limit = ("95", "100") if CONTROL else ("0.25", "1") if "--small" in sys.argv else ("95", "110")
    payment = pay(a, "bill", to=wallet.open(due), amount=limit)
    got = wallet.got.get("incoming1", 0)
    return abs(got - Decimal(due)) <= Decimal("1e-9"), f"{due} at the wallet", f"{got}: {told(payment)}"


run(case)
