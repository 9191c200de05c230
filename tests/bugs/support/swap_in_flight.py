"""Nodes that crash while a swap is in flight through them."""

import signal
import threading
import time
from collections.abc import Callable
from decimal import Decimal

from operators import Node, await_departure, need


def crash_under_swap(
    line: list[Node], amount: int, restart: Callable[[], object], count: int = 1
) -> tuple[bool, str, str]:
    """Kills all between the ends of the line, lets the receiver fulfil, and calls `restart`. No lane may drift."""
    sender, *between, receiver = line
    need("a payment", lambda: sender.pay(receiver.address, "1", minimum="0.9").complete)
    paying = [
        threading.Thread(target=lambda: sender.pay(receiver.address, str(amount), 30, minimum=str(amount * 3 // 4)))
        for _ in range(count)
    ]
    receiver.process.send_signal(signal.SIGSTOP)  # Only to hold the swap in flight for a moment.
    for thread in paying:
        thread.start()
    await_departure(line, 2, above=amount * (count - 1))
    time.sleep(0.05)
    for node in between:
        node.stop()
    receiver.process.send_signal(signal.SIGCONT)
    restart()
    for thread in paying:
        thread.join()
    lost = {
        payer.name: Decimal(payee.lane(payer)["counters"]["earned"]) - Decimal(payer.lane(payee)["counters"]["owed"])
        for payer, payee in zip(between, line[2:])
    }
    seen = ", ".join(f"{name} lost {it:f} EUR" for name, it in lost.items())
    return not any(lost.values()), "no drift after an outage under 4 s", seen
