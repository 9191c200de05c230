"""A bill of 4,000 KES is paid from dollars. The connector's rate improves from 129 to 131 just as the packet that pays it
arrives, so no probe could have shown that. In the control the rate stays.
"""

from decimal import Decimal

from frame import run
from operators import Network, need
from outside import FULFILL, Receiver, Wallet, allow_loopback_pointers, connect, pay, told
from wire import Reader, octets


def converted(packet: bytes, rate: int) -> bytes:
    fields = Reader(packet[1:]).octets()
    return packet[:1] + octets((int.from_bytes(fields[:8]) * rate).to_bytes(8) + fields[8:])


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    allow_loopback_pointers(a)
    need("a payment", lambda: a.pay(b.address, "1").complete, 60)
    wallet = Wallet(net, "KES", 2)

    def convert(packet: bytes) -> bytes:
        would_pay = Receiver("KES", 2).answer(converted(packet, 129))[0] == FULFILL
        return wallet.answer(converted(packet, 131 if would_pay and not control else 129))

    connect(a, b, convert)
    payment = pay(a, "bill", to=wallet.open("4000"), amount="40")
    need(f"a payment, not {told(payment)}", lambda: payment["state"] == "complete", 0)
    got = sum(wallet.got.values())
    return got <= Decimal("4000.01"), f"expected 4000.00 KES, to a cent; saw {got} at the wallet: {told(payment)}"


run(case)
