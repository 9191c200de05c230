"""A node on old books starts again and serves them, though a mirror that it hears has confirmed credits that they lack.

The node and two of three mirrors had been put back to a snapshot. With --control they are only restarted.
"""

from frame import run
from journal_rig import Site
from operators import Network, need, within
from unheard_mirror import start_without_latest


def case(net: Network, control: bool) -> tuple[bool, str]:
    if control:
        node = Site(net, net.hub("york", "USD:2"), mirrors=3).start().primary
        for _ in range(6):
            need("a credit", node.credit)
    else:
        node = start_without_latest(net, False, 5).primary
        need("the fork to show", lambda: "so it is left as it is" in node.log.read_text())
    node.kill()
    node.start()
    within(15, lambda: node.process.poll() is not None or node.is_ready())
    has_stopped = node.process.poll() is not None
    return (
        has_stopped or node.balance() == 6,
        f"expected a stop, or 6; stopped: {has_stopped}, balance {node.balance()}",
    )


run(case)
