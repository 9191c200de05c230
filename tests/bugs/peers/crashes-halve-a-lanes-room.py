"""With four crashes of a relay in 14 s, fewer payments complete than with 4724764, since each crash takes room from its lanes.

All are honest: a pays c through b, which is 100 ms from each. The payments keep over half of the cap of 500 in flight, and one that
is turned away as busy is offered again for 3 s. The same load and crashes are given to 4724764
at the same time, so that a busy machine slows both. Every second crash keeps the relay down for 0.7 s. With --control nothing crashes.
"""

import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from multiprocessing import get_context
from pathlib import Path

from neighbour import limits, link_over_line
from operators import Network, need, network
from programs import SECOND_RELEASE
from wire import CONTROL, run

SECONDS, CRASHES_AT, EACH_SECOND, AMOUNT, TIMEOUT_S = 14, (1, 4, 7, 10), 36, "20", 3
DOWN_S = (0, 0.7, 0, 0.7)
FORK = get_context("fork")
BOTH_READY = FORK.Barrier(2)


def completed(net: Network) -> int:
    hub = net.hub("york", "USD:2")
    a, b, c = (net.node(name, hub, "100000 USD") for name in "abc")
    for ends in ((a, b), (b, c)):
        link_over_line(net, *ends, limits(5000, 500), 0.1)
    need("a payment", lambda: a.pay(c.address, "1").complete)
    BOTH_READY.wait(120)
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
        for second, down in () if CONTROL else zip(CRASHES_AT, DOWN_S, strict=True):
            sleep_until(second)
            b.stop()
            sleep_until(second + down)
            b.start()

    with ThreadPoolExecutor(SECONDS * EACH_SECOND) as pool:
        crashes, payments = pool.submit(crash), []
        for number in range(SECONDS * EACH_SECOND):
            sleep_until(number / EACH_SECOND)
            payments.append(pool.submit(pay))
        crashes.result()
        return sum(it.result() for it in payments)


def completed_by(binary: Path) -> int:
    with network() as net:
        net.binary = binary
        return completed(net)


def case(net: Network) -> tuple[bool, str, str]:
    with ProcessPoolExecutor(2, FORK) as pool:
        before, now = pool.map(completed_by, [SECOND_RELEASE, net.binary])
    return now >= before, f"at least the {before} payments of 4724764", f"{now} of {SECONDS * EACH_SECOND}"


run(case)
