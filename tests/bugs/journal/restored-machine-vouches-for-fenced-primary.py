"""Three machines: A has the primary and a mirror, B the standby and a mirror, and C a mirror.

A is cut off, and the standby takes over and confirms a credit. B is put back to a snapshot from before that, and A then
reaches B but not C. The fenced primary must not confirm again. With --control B keeps its disks.
"""

import shutil
import time

from frame import run
from journal_rig import Proxy, Site
from operators import Network, need, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    site = Site(net, hub, mirrors=3, standbys=1)
    primary, standby, (on_a, on_b, on_c) = site.primary, site.standbys[0], site.mirrors
    to_a, to_b, to_c = (Proxy(net, mirror.port) for mirror in site.mirrors)
    primary.set("mirrors", f"[{on_a.endpoint()}, {on_b.endpoint(to_b.port)}, {on_c.endpoint(to_c.port)}]")
    standby.set("mirrors", f"[{on_a.endpoint(to_a.port)}, {on_b.endpoint()}, {on_c.endpoint()}]")
    site.start()
    need("a credit", primary.credit)
    time.sleep(2)
    hub.stop()  # A hub that had heard of the takeover would halt the old primary.
    for number, process in enumerate((standby, on_b)):
        process.pause()
        shutil.copytree(process.data, net.folder / f"snapshot-{number}")
        process.resume()
    to_a.is_cut = to_b.is_cut = to_c.is_cut = True
    need("a takeover", lambda: standby.credit("100"))
    for number, process in enumerate((standby, on_b)):
        process.kill()
        if not control:
            shutil.rmtree(process.data)
            (net.folder / f"snapshot-{number}").rename(process.data)
    on_b.start(), standby.start()
    to_b.is_cut = False
    confirms = within(20, primary.credit)
    return not confirms, f"expected the fenced primary to confirm nothing; it confirmed a credit: {confirms}"


run(case)
