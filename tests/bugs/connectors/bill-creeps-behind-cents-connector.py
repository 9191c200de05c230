"""A wallet's bill of 4,168 KES is paid through a connector that keeps its books in US cents, gives 129 KES for 1 USD and
takes at most 10 USD in a packet. It costs about 32.33 USD, and the payer allows 40. Nothing fails, and no price moves.

32.31 USD bring 4,167.99, so the last packet is one KES cent short. In the control the bill is 4,169 KES.

With --downwards the connector takes any packet, the bill is 4,167.98 and the payer allows 32.319 USD. Each probe then
brings one KES cent too much, and ten packets must do.
"""

import sys
from decimal import Decimal

from frame import run
from operators import Network
from outside import Wallet, allow_loopback_pointers, connect, need, pay, reject, told
from wire import Reader, octets

DOWNWARDS = "--downwards" in sys.argv
CENT, LARGEST, RATE = 10**7, (100 if DOWNWARDS else 10) * 10**9, 129
BILLS, MOST = (("4167.98", "4167.99"), "32.319") if DOWNWARDS else (("4168", "4169"), "40")


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    allow_loopback_pointers(a)
    need("a payment", lambda: a.pay(b.address, "1").complete, 60)
    wallet, amounts = Wallet(net, "KES", 2), []

    def convert(packet: bytes) -> bytes:
        fields = Reader(packet[1:]).octets()
        amount = int.from_bytes(fields[:8])
        if amount > LARGEST:
            return reject("F08", data=amount.to_bytes(8) + LARGEST.to_bytes(8))
        amounts.extend([f"{amount / 1e9:.5f}"] * (amount > 0))
        return wallet.answer(b"\x0c" + octets((amount // CENT * CENT * RATE).to_bytes(8) + fields[8:]))

    connect(a, b, convert)
    due = Decimal(BILLS[control])
    payment = pay(a, "bill", to=wallet.open(due), amount=MOST)
    got = sum(wallet.got.values())
    return (
        payment["state"] == "complete"
        and due <= got < due + Decimal(RATE) / 100
        and not (DOWNWARDS and len(amounts) > 10),
        f"expected the bill of {due} to be paid; saw {told(payment)}, in {len(amounts)} packets, ending {amounts[-3:]}",
    )


run(case)
