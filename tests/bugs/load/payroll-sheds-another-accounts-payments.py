"""On a full machine, one account's backlog gets another account's payments refused, which only wait for a receiver that is down.

--control leaves out the backlog.
"""

import os
import subprocess
import sys
import time

from distance import slow_proxy
from frame import run
from operators import HOST, Network, link, need
from surging import Stream, open_account, pin, summary


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b, c = net.line(3, "1000000 USD", "100000 USD")
    d = net.node("d", net.main_hub, "1000000 USD")
    link(b, d, "100000 USD")
    for one, other in ((b, d), (d, b)):
        one.replace_address(f"{HOST}:{other.port}", slow_proxy(net, other.port, 0.15))
    d.restart()
    need("a far payment", lambda: a.pay(d.address, "1").complete, 60)
    open_account(a, "amina", "1000")
    core = {min(os.sched_getaffinity(0))}
    loop = "import time\nend = time.time() + 120\nwhile time.time() < end: pass"
    burner = subprocess.Popen([sys.executable, "-c", loop])
    net.cleanup.callback(burner.wait)
    net.cleanup.callback(burner.kill)
    os.sched_setaffinity(burner.pid, core)
    pin(a, core)
    need("a payment", lambda: a.pay(c.address, "1").complete, 60)
    usual = Stream(a, [b.address], "0.1", 50)
    c.stop()
    waiting = Stream(a, [c.address], "10", 20, "amina", 10, timeout_s=120)
    time.sleep(4)
    waiting.rate = 0
    if not control:
        rows = "".join(f"w{it},{d.address},1 USD\n" for it in range(10_000))
        began = time.monotonic()
        paid = a.pay_file(f"key,to,amount\n{rows}".encode(), "--key", "wages")
        print(paid.code, paid.last_line, f"{time.monotonic() - began:.1f} s", summary([usual])[0])
    c.start()
    need("every answer", lambda: not waiting.open, 60)
    ends, _ = summary([waiting])
    return ends["complete"] == waiting.count, (
        f"expected amina's payments to wait for their receiver and arrive; saw {dict(ends)} {waiting.examples}"
    )


run(case)
