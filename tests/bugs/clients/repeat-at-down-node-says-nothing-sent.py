"""A node dies while `tallow pay --key` waits, after a part has arrived. It exits with 4, and is run again as it says.

In the control the node is back before the second run.
"""

from concurrent.futures import ThreadPoolExecutor

from firm import open_account
from frame import run
from operators import Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    need("a payment", lambda: a.pay(b.address, "1").complete, 60)
    to, _ = open_account(b, "shop", ceiling="2000")  # It only keeps the payment pending until the kill.
    command = ("pay", to, "3000", "USD", "--auto", "--key", "rent", "--timeout", "200")
    with ThreadPoolExecutor() as pool:
        first = pool.submit(a.run, *command)
        need("a part", lambda: b.balance("shop") > 1500, 60)
        a.stop()
    need("exit 4", lambda: first.result().code == 4, 0)
    open_account(b, "shop")
    if control:
        a.start()
    again, arrived = a.run(*command), b.balance("shop")
    if not control:
        a.start()
    need("the rest", lambda: b.balance("shop") == 3000, 90)
    return (
        again.code in (0, 4),
        f"expected exit 0 or 4; saw 4 and then {again.code}, when {arrived:.0f} had arrived, and 3000 in the end",
    )


run(case)
