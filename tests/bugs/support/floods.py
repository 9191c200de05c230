"""A flood's script at several times its size, as TALLOW_FLOOD asks. Its victim's memory is then capped."""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

from customer import Customer
from operators import FLOOD, Node

PROMPT_S = 3


@contextmanager
def honest_payments(node: Node) -> Iterator[None]:
    """Another customer pays twice a second meanwhile. The script fails unless each payment completes promptly."""
    if FLOOD == 1:
        yield
        return
    honest, ended = Customer(node, "honest", "1 USD"), threading.Event()
    waits: list[float] = []
    faults: list[object] = []

    def pay() -> None:
        while not ended.wait(0.5):
            began, order = time.monotonic(), {"key": f"k{len(waits)}", "to": honest.address, "amount": "0.01"}
            try:
                outcomes = honest.batch([order], wait_s=PROMPT_S, timeout=10 * PROMPT_S)
                faults.extend(it for it in outcomes or [{}] if it.get("payment", {}).get("state") != "complete")
            except Exception as error:  # noqa: BLE001 - However it failed, it was not served.
                faults.append(error)
            waits.append(time.monotonic() - began)

    payer = threading.Thread(target=pay)
    payer.start()
    try:
        yield
    finally:
        ended.set()
        payer.join()
        print(f"{len(waits)} honest payments, the slowest after {max(waits, default=0):.1f} s; failed: {faults[:3]}")
    if faults or max(waits, default=0) > PROMPT_S:
        raise SystemExit(1)
