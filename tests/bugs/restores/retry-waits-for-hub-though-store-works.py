"""A hub reboots while one member is away, so it takes no orders. Another node, whose store works and which was never
restored, has a payout pending. It pays its peer, and then retries a payroll's row to that peer.

With --top-up it has no payout, but has used much of its hold. With --pause the hub is frozen instead.
With --released the hub runs 7ee4699c. In the control the hub is left alone.
"""

import signal
import sys
import time

from firm import open_account
from frame import run
from operators import Network, carries, link, need
from releases import on_released
from restores import has_hub, payout


def case(net: Network, control: bool) -> tuple[bool, str]:
    with on_released(net, "--released" not in sys.argv):
        hub = net.hub("york", "USD:2")
    a, b, absent = (net.node(name, hub, "10000 USD") for name in ("a", "b", "absent"))
    link(a, b, "1000 USD")
    a.must("backup", "set", net.folder / "store")
    to, _ = open_account(b, "bruno")
    file = f"key,to,amount\nbruno,{to},100 USD\n".encode()
    need("a route", lambda: a.quote(to, "1"), 60)
    b.stop()
    need("the link to go", lambda: not a.peers()["b"]["up"])
    need("the row to fail", lambda: a.pay_file(file, "--key=may", "--timeout=1").code == 3, 0)
    b.start()
    need("a route", lambda: carries(a, b) and a.quote(to, "1"), 60)
    if not control and "--pause" in sys.argv:
        hub.process.send_signal(signal.SIGSTOP)
    elif not control:
        absent.stop()
        hub.stop()
        hub.stop_mirrors()
        with on_released(net, "--released" not in sys.argv):
            hub.start()
        need("the nodes", lambda: has_hub(a, b), 60)
        if "--top-up" not in sys.argv:
            payout(a, b, "rent")
    plain = a.pay(to, "600" if "--top-up" in sys.argv else "1", mode="auto")
    time.sleep(3)
    began = time.monotonic()
    retry = a.pay_file(file, "--key=may", "--retry-failed", "--timeout=20")
    return retry.code == 0, (
        f"expected the retry to go as a plain payment did ({plain}); it exited with {retry.code} after "
        f"{time.monotonic() - began:.1f} s: {retry.out.splitlines()[-1]}"
    )


run(case)
