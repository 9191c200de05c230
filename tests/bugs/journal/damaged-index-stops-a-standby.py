"""A standby whose index of history was damaged while it was down exits, at the latest when it takes over.

With --control the index is deleted instead.
"""

import shutil
import signal

from frame import run
from journal_rig import Site
from operators import Network, need, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    site = Site(net, net.hub("york", "USD:2"), standbys=1).start()
    standby = site.standbys[0]
    site.fill_index(standby)
    standby.process.send_signal(signal.SIGTERM)
    standby.process.wait()
    need("the primary to miss it", lambda: not site.primary.can_take_over())
    if control:
        shutil.rmtree(standby.data / "history")
    standby.damage_index()
    balance = site.primary.balance()
    standby.start()
    within(30, lambda: standby.process.poll() is not None or site.primary.can_take_over())
    site.primary.kill()
    within(30, lambda: standby.process.poll() is not None or standby.is_ready() and standby.credit("0.01"))
    last = standby.log.read_text().splitlines()[-1]
    seen = standby.balance()
    return seen is not None and 0 < seen - balance < 1, f"expected {balance} and a credit; saw {seen}, and: {last}"


run(case)
