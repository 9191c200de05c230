"""`problems` names a hung peer only until its link is closed, after 5 s. Then the node says that all is well.

The control looks while the link is still open.
"""

import signal

from frame import run
from operators import Network, need, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)

    def is_named() -> bool:
        return any(problem.startswith("peer ") for problem in a.get("/v1/status")["problems"])

    b.process.send_signal(signal.SIGSTOP)
    if control:
        return within(20, is_named), "looked for the peer among the problems while it was connected"
    need("the link to close", lambda: a.get("/v1/status")["down_peers"], 60)
    stayed = is_named()
    b.process.send_signal(signal.SIGCONT)
    went = within(60, lambda: not is_named())
    return stayed and went, f"named after its link closed: {stayed}; no longer named once it woke: {went}"


run(case)
