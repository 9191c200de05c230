"""A connector keeps 0.50 of each packet. The payer of a bill of 0.24 USD is killed under a probe that brings nothing, and starts at once.

In the control it is not killed.
"""

import threading
import time
from contextlib import suppress

from frame import run
from operators import Network
from outside import Wallet, allow_loopback_pointers, connect, need, pay, told
from wire import Reader, octets

CENT = 10**7


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    seen = threading.Event()
    allow_loopback_pointers(a)
    need("a payment", lambda: a.pay(b.address, "1").complete, 60)
    wallet, amounts = Wallet(net, "USD", 2), []

    def convert(packet: bytes) -> bytes:
        fields = Reader(packet[1:]).octets()
        amount = int.from_bytes(fields[:8])
        amounts.extend([f"{amount / 1e9:.3f}"] * (amount > 0))
        if 0 < amount < 50 * CENT and not seen.is_set():
            seen.set()
            time.sleep(0.5)
        return wallet.answer(b"\x0c" + octets(max(0, amount - 50 * CENT).to_bytes(8) + fields[8:]))

    connect(a, b, convert)
    began = time.monotonic()

    def order() -> None:
        with suppress(Exception):  # The node is killed.
            pay(a, "bill", to=wallet.open("0.24"), amount="3.34", timeout_s=20)

    threading.Thread(target=order, daemon=True).start()
    need("the probe", seen.is_set, 20)
    if not control:
        a.process.kill()
        a.process.wait()
        a.start()
    need("an end", lambda: a.get("/v1/accounts/main/payments/bill")["state"] in ("complete", "partial", "failed"), 40)
    payment = a.get("/v1/accounts/main/payments/bill")
    got = sum(wallet.got.values())
    saw = f"it got {got}: {told(payment)}, after {time.monotonic() - began:.1f} s, in packets of {amounts}"
    return payment["state"] == "complete", f"expected the wallet to get 0.24; {saw}"


run(case)
