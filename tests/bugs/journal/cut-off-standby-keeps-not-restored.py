"""A standby that is vouched for while it cannot reach the mirrors keeps that word through all that follows.

The primary confirms a credit, and is then put back to a snapshot with its mirrors while the hub is down. It waits, and dies.
The standby is let through, and serves the old books. With --control it never had the word.
"""

import shutil
import time

from frame import run
from journal_rig import Proxy, Site
from operators import Network, need, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    site = Site(net, hub, standbys=1)
    primary, standby, machine = site.primary, site.standbys[0], [site.primary, *site.mirrors]
    proxies = [Proxy(net, mirror.port) for mirror in site.mirrors]
    standby.set("mirrors", f"[{', '.join(mirror.endpoint(it.port) for mirror, it in zip(site.mirrors, proxies))}]")
    site.start(60)
    hub.deposit(site.node, "100 USD")
    time.sleep(2)
    standby.kill()
    for proxy in proxies:
        proxy.is_cut = True
    standby.start()
    if not control:
        need("its answer", lambda: "would change nothing" in standby.run("vouch").err)

    def reboot(step) -> None:
        for process in machine:
            process.kill()
        for number, process in enumerate(machine):
            step(process.data, net.folder / f"snapshot-{number}")
            process.start()

    reboot(shutil.copytree)
    need("a credit", lambda: primary.credit("50"), 40)
    time.sleep(2)
    confirmed = primary.balance()
    hub.stop()
    reboot(lambda data, snapshot: (shutil.rmtree(data), shutil.copytree(snapshot, data)))
    need("the wait", lambda: primary.waits_for("hub york"), 40)
    primary.kill()
    for proxy in proxies:
        proxy.is_cut = False
    need("the takeover", lambda: "starting as the primary" in standby.log.read_text(), 40)
    served = within(8, standby.is_ready)
    saw = f"a balance of {standby.balance()}, where {confirmed} was confirmed" if served else "that it does"
    return not served and standby.waits_for("tallow vouch"), f"expected it to wait for the hub; saw {saw}"


run(case)
