"""After a restart, no `hold_low` is given for a lane that still has under a quarter of its credit.

events.md: "The next run gives a notice again for what still holds". With --control the node is not restarted.
"""

from frame import run
from operators import Network, need, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    net.main_hub.stop()
    for _ in range(10):
        need("a payment", lambda: a.pay(b.address, "90").complete, 0)

    def kinds() -> list[str]:
        return [it["type"] for it in a.get("/v1/notices")]

    need("the notice", lambda: "hold_low" in kinds())
    if not control:
        a.restart()
    return within(
        15, lambda: "hold_low" in kinds()
    ), f"expected hold_low for {a.lane(b)['sendable']} of 1000; saw {kinds()}"


run(case)
