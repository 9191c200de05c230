"""After a DELETE of a mistyped peer got 403, `peer remove` of that name says "Removed the peer". There never was one.

With --control nobody has been refused before.
"""

from frame import run
from operators import Network, need
from staffed import Person


def case(net: Network, control: bool) -> tuple[bool, str]:
    _, b = net.line(2)
    clerk = Person(b).hired("clerk", "payments")
    need("the refusal", lambda: control or clerk.api("DELETE", "/v1/peers/zed")[0] == 403, 0)
    done = b.run("peer", "remove", "zed")
    return done.code == 3, f"expected exit 3 for a peer that never was; saw {done.code}, {done.last_line!r}"


run(case)
