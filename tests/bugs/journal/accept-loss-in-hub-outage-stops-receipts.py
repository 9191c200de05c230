"""A node loses both mirrors' disks while its hub is down, and starts with accept_loss, as recovery.md says.

Only the hub can say what credit it still has. If it takes nothing in until that answers, it must say so.
With --strict all payments must complete while the hub is down. With --control the hub stays up.
"""

import shutil
import signal
import sys
import time

from frame import run
from operators import Network, need
from restores import copies, has_hub, pays_every_way, start_accepting_loss

STRICT = "--strict" in sys.argv


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b, c = net.line(3)
    need("a payment", lambda: a.pay(c.address, "10", 10).complete)
    time.sleep(4)
    if not control:
        net.main_hub.stop()
    b.stop(signal.SIGTERM)
    b.stop_mirrors()
    for folder in copies(b)[1:]:
        shutil.rmtree(folder)
    start_accepting_loss(b)
    if not control:
        need("the links", lambda: all(peer["up"] for peer in b.peers().values()))
    if not control and not STRICT:
        paid, problems = a.pay(b.address, "10", 4), b.get("/v1/status")["problems"]
        if paid.complete == any("until hub york answers" in problem for problem in problems):
            return False, f"expected a payment, or a wait that says what ends it; saw {paid}, and {problems}"
        net.main_hub.start()
        need("the hub", lambda: has_hub(a, b, c), 40)
    return pays_every_way(a, b, c)


run(case)
