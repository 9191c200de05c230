"""A sender on a full machine refuses a light, steady load if its receiver is far away behind a near peer.

Its one core is filled by a loop of the lowest priority. The far link has a round trip of 0.7 s.
--control makes the sender's own link the far one, with the same whole trip and the same full machine.
"""

import os
import subprocess
import sys
import time

from distance import slow_proxy
from frame import run
from operators import HOST, Network, need
from surging import Stream, pin, summary, timeline


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b, c = net.line(3, "1000000 USD", "100000 USD")
    far = a if control else c
    for one, other in ((b, far), (far, b)):
        one.replace_address(f"{HOST}:{other.port}", slow_proxy(net, other.port, 0.35))
    far.restart()
    core = {max(os.sched_getaffinity(0))}
    loop = "import time\nend = time.time() + 120\nwhile time.time() < end: pass"
    burner = subprocess.Popen(["nice", "-n19", sys.executable, "-c", loop])
    net.cleanup.callback(burner.wait)
    net.cleanup.callback(burner.kill)
    os.sched_setaffinity(burner.pid, core)
    pin(a, core)
    need("a payment", lambda: a.pay(c.address, "1").complete, 60)
    time.sleep(5)
    print(a.pay(c.address, "1"))
    stream, began = Stream(a, [c.address], "1", 200), time.monotonic()
    time.sleep(30)
    timeline([stream], began, 5)
    ends, _ = summary([stream], began + 10, began + 27)
    return ends["complete"] >= 0.95 * ends.total(), (
        f"expected 95% of 200 payments a second to arrive, after 10 s to settle; saw {dict(ends)} {stream.examples}"
    )


run(case)
