"""A wallet that counts in cents has a bill of 0.24 USD. Its connector keeps 0.50 of each packet, so 0.74 pays it.

The payer allows 3.34. Nothing fails, and no price moves. In the control the wallet counts in billionths.
"""

from decimal import Decimal

from frame import run
from operators import Network
from outside import Wallet, allow_loopback_pointers, connect, need, pay, told
from wire import Reader, octets

FEE, DUE = 5 * 10**8, Decimal("0.24")


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    allow_loopback_pointers(a)
    need("a payment", lambda: a.pay(b.address, "1").complete, 60)
    wallet, amounts = Wallet(net, "USD", 9 if control else 2), []

    def convert(packet: bytes) -> bytes:
        fields = Reader(packet[1:]).octets()
        amount = int.from_bytes(fields[:8])
        amounts.extend([f"{amount / 1e9:.3f}"] * (amount > 0))
        return wallet.answer(b"\x0c" + octets(max(0, amount - FEE).to_bytes(8) + fields[8:]))

    connect(a, b, convert)
    payment = pay(a, "bill", to=wallet.open(DUE), amount="3.34")
    got = sum(wallet.got.values())
    is_paid = payment["state"] == "complete" and DUE <= got <= DUE + Decimal("0.01")
    return is_paid, f"expected the wallet to get {DUE}; it got {got}: {told(payment)}, in packets of {amounts[:9]}"


run(case)
