"""A mirror that a start on older books never heard is overwritten, if all that it adds is one commit.

The node and its other two mirrors are started from a snapshot while the hub is down. That is beyond the fault model, and
looks like any crash. So the commit is lost, but is first saved to a file that `tallow tail` reads.
With --control the mirror adds five, and is left alone.
"""

from frame import run
from operators import Network, need, within
from unheard_mirror import bring_back_unheard, start_without_latest


def case(net: Network, control: bool) -> tuple[bool, str]:
    if control:
        return bring_back_unheard(net, False, 5)
    site = start_without_latest(net, False, 1)
    node = site.primary
    need("the mirror to be refilled", node.is_mirrored)
    within(5, lambda: any(node.data.glob("tail-*")))
    saved = "".join(node.run("tail", file).out for file in node.data.glob("tail-*"))
    held = node.balance() == 1 and "main" in saved and "saving them" in node.log.read_text()
    return held, f"expected a balance of 1, and the lost credit in a file; saw {node.balance()}, and {saved!r}"


run(case)
