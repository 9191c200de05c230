"""A mirror that is put back together with its memory.

A second process with the mirror's key takes its place behind a proxy. The first, which is paused meanwhile, is the snapshot.
"""

import shutil
import time

from journal_rig import Process, Proxy, Site
from operators import HOST, Network, need, within


def take_over_after_restore(net: Network, control: bool, standby_is_away: bool) -> tuple[bool, str]:
    """Credits are confirmed on that mirror and the primary's alone. With `control` it is not put back."""
    hub = net.hub("york", "USD:2")
    site = Site(net, hub, standbys=1)
    primary, standby, (snapshot, other, beside) = site.primary, site.standbys[0], site.mirrors
    folder = shutil.copytree(snapshot.config.parent, net.folder / "later")
    later, port = Process(net, "mirror", folder / "tallow.toml"), net.ports()
    later.set("listen", f'"{HOST}:{port}"', table="")
    switch, cut = Proxy(net, snapshot.port), Proxy(net, other.port)
    primary.set("mirrors", f"[{snapshot.endpoint(switch.port)}, {other.endpoint(cut.port)}, {beside.endpoint()}]")
    standby.set("mirrors", f"[{snapshot.endpoint(switch.port)}, {other.endpoint()}, {beside.endpoint()}]")
    site.start()
    # A hub that had heard of the credits would halt the standby.
    hub.stop()

    def turn_to(target: int) -> None:
        switch.target, switch.has_ended = target, True
        time.sleep(0.5)
        switch.has_ended = False

    snapshot.pause()
    later.start()
    turn_to(port)
    # A real mirror goes on without a restart, and so without a poll that needs the other.
    need("the mirror to go on", lambda: primary.credit() and primary.is_mirrored())
    cut.is_cut = True
    if standby_is_away:
        standby.kill()
    else:
        need("the standby to follow", lambda: standby.journal()["mirrors"][0]["caught_up"])
    need("a credit", lambda: primary.credit("100"))
    confirmed = primary.balance()
    # A standby asks each mirror once a second.
    time.sleep(3)
    if not control:
        later.kill()
    primary.kill()
    beside.kill()
    if not control:
        turn_to(snapshot.port)
        snapshot.resume()
    if standby_is_away:
        standby.start()
    if not within(12, standby.is_ready):
        cut.is_cut = False
        beside.start()
        primary.start()
    need("an instance to serve", lambda: standby.balance() or primary.balance() or standby.is_ready(), 40)
    seen = standby.balance() if standby.is_ready() else primary.balance()
    return seen == confirmed, f"expected the confirmed balance of {confirmed}; saw {seen}"
