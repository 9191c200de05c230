"""With four crashes of a relay in 14 s, fewer payments complete than with 4724764, since each crash takes room from its lanes.

All are honest: a pays c through b, which is 100 ms from each. The payments keep over half of the cap of 500 in flight, and one that
is turned away as busy is offered again for 3 s. The same load and crashes are first given to 4724764 (TALLOW_OLD_BIN). With --control nothing crashes.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from neighbour import limits, link_over_line
from operators import Network, SetupError, need, network
from wire import CONTROL, run

SECONDS, CRASHES_AT, EACH_SECOND, AMOUNT, TIMEOUT_S = 14, (1, 4, 7, 10), 36, "20", 3


def completed(net: Network) -> int:
    hub = net.hub("york", "USD:2")
    a, b, c = (net.node(name, hub, "100000 USD") for name in "abc")
    for ends in ((a, b), (b, c)):
        link_over_line(net, *ends, limits(5000, 500), 0.1)
    need("a payment", lambda: a.pay(c.address, "1").complete)
    began = time.monotonic()

    def sleep_until(second: float) -> None:
        time.sleep(max(0, began + second - time.monotonic()))

    def pay() -> bool:
        until = time.monotonic() + TIMEOUT_S
        while (
            paid := a.pay(c.address, AMOUNT, TIMEOUT_S, mode="whole")
        ).state == "refused" and time.monotonic() < until:
            time.sleep(0.2)
        return paid.complete

    def crash() -> None:
        for second in () if CONTROL else CRASHES_AT:
            sleep_until(second)
            b.restart()

    with ThreadPoolExecutor(SECONDS * EACH_SECOND) as pool:
        crashes, payments = pool.submit(crash), []
        for number in range(SECONDS * EACH_SECOND):
            sleep_until(number / EACH_SECOND)
            payments.append(pool.submit(pay))
        crashes.result()
        return sum(it.result() for it in payments)


def case(net: Network) -> tuple[bool, str, str]:
    if "TALLOW_OLD_BIN" not in os.environ:
        raise SetupError("TALLOW_OLD_BIN is not set")
    with network() as older:
        older.binary = Path(os.environ["TALLOW_OLD_BIN"])
        before = completed(older)
    now = completed(net)
    return now >= before, f"at least the {before} payments of 4724764", f"{now} of {SECONDS * EACH_SECOND}"


run(case)
