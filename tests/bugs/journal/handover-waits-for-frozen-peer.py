"""A relay hands over while one packet is in flight to a frozen peer, and stops everyone until that packet has expired.

It must hand over at once, and no lane may drift for it. With --control nobody is frozen.
"""

import signal
import threading
import time
from contextlib import suppress
from decimal import Decimal
from itertools import pairwise

from frame import run
from operators import Network, link, need
from pairs import Pair, call

# The packet lives for over 4 s.
LONGEST_PAUSE_S = 2


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, relay, c = net.line(3)
    frozen = net.node("frozen", net.main_hub, "1000 USD")
    link(relay, frozen, "100 USD")
    pair = Pair(relay)
    for payee in (c, frozen):
        need("a payment", lambda payee=payee: a.pay(payee.address, "1", 10).complete, 40)
    before, ended, times = c.balance() + frozen.balance() + a.balance(), threading.Event(), [time.monotonic()]

    def pay() -> None:
        while not ended.is_set():
            with suppress(OSError):
                if a.pay(c.address, "0.01", 10).complete:
                    times.append(time.monotonic())

    payers = [threading.Thread(target=pay, daemon=True) for _ in range(4)]
    for payer in payers:
        payer.start()
    time.sleep(1)
    if not control:
        frozen.process.send_signal(signal.SIGSTOP)
    a.api("POST", "/v1/accounts/main/payments?wait_s=0", {"key": "stuck", "to": frozen.address, "amount": "1"})
    time.sleep(0.1)
    relay.must("handover")
    frozen.process.send_signal(signal.SIGCONT)
    time.sleep(2)
    ended.set()
    for payer in payers:
        payer.join()
    times.sort()
    pause = max(later - earlier for earlier, later in pairwise(times))
    need("the stuck payment to end", lambda: a.get("/v1/accounts/main/payments/stuck")["state"] != "pending", 60)

    def drift() -> Decimal:
        views = [node.get("/v1/peers") for node in (a, c, frozen)] + [
            call(pair.configs[pair.primary()], "GET", "/v1/peers")[1]
        ]
        lanes = [lane for peers in views for peer in peers for lane in peer["lanes"]]
        return sum((Decimal(lane["loss"]) for lane in lanes), Decimal(0))

    time.sleep(5)  # A loss shows once the payee has captured it.
    fees = before - (c.balance() + frozen.balance() + a.balance())
    held = pause < LONGEST_PAUSE_S and drift() == 0 and 0 <= fees < Decimal("0.5")
    return (
        held,
        f"expected a pause under {LONGEST_PAUSE_S} s and no drift; saw {pause:.2f} s, a drift of {drift()}, and {fees} in fees",
    )


run(case)
