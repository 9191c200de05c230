"""After `accept_loss`, the mesh goes on routing by the announcement that the lost books had made.

On a line a-b-c, b freezes c, and is then put back to before that. It shows the lane as open and funded, and no other node can
pay over it, through any restart. With --control b froze nothing before it was put back.
"""

import time

from frame import run
from operators import carries, need
from restores import restore, save, start_accepting_loss


def case(net, control):
    a, b, c = net.line(3)
    time.sleep(2)
    save(b, "old")
    b.start()
    if not control:
        b.must("peer", "freeze", "c")
    time.sleep(6)
    restore(b, "old")
    start_accepting_loss(b)
    need("the lane", lambda: carries(b, c))
    b.restart()
    need("the lane", lambda: carries(b, c))
    b.must("peer", "unfreeze", "c")
    paid = [a.pay(c.address, "10", 20), c.pay(b.address, "10", 5)]
    return all(payment.complete for payment in paid), (
        f"expected both payments to complete; saw a to c {paid[0]}; c to b {paid[1]}"
    )


run(case)
