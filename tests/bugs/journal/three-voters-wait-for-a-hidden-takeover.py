"""A primary sees one of three mirrors lost and another restarted. Out of its sight, those two have confirmed a credit.

It must confirm nothing, and the credit must be there once the lost mirror is back. These are the second histories of
journal/bugs/three-voters-stop-at-a-restart.md. The standby, which seems to be down, confirms the credit.
With --twin the standby stays up, in sight and idle, and a second copy confirms it.
With --cold the primary restarts together with the mirror.
With --missed-start the mirror that restarts seems to have been down since before the primary's start.
With --control nothing is confirmed out of sight.
"""

import shutil
import sys
import time

from frame import run
from journal_rig import Instance, Proxy, Site
from operators import HOST, Network, need, within

TWIN, COLD, MISSED_START = "--twin" in sys.argv, "--cold" in sys.argv, "--missed-start" in sys.argv


def second_copy(net: Network, of: Instance) -> Instance:
    folder = net.folder / "twin"
    shutil.copytree(of.config.parent, folder)
    twin = Instance(net, of.role, folder / "tallow.toml")
    text = twin.config.read_text()
    for table in ("process", "api"):
        text = text.replace(twin.settings[table]["listen"], f"{HOST}:{net.ports()}")
    twin.config.write_text(text)
    return twin


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    site = Site(net, hub, standbys=1)
    primary, standby, (sound, restarted, lost) = site.primary, site.standbys[0], site.mirrors
    to_sound, to_restarted, to_lost = (Proxy(net, mirror.port) for mirror in site.mirrors)
    hidden = second_copy(net, standby) if TWIN else standby
    for instance in (primary, standby):
        ends = sound.endpoint(), restarted.endpoint(to_restarted.port), lost.endpoint(to_lost.port)
        instance.set("mirrors", f"[{', '.join(ends)}]")
    hidden.set("mirrors", f"[{sound.endpoint(to_sound.port)}, {restarted.endpoint()}, {lost.endpoint()}]")
    site.start()
    need("a credit", primary.credit)
    time.sleep(2)
    hub.stop()  # A hub that had heard of the takeover would halt the old primary.
    restarted.pause()
    shutil.copytree(restarted.data, net.folder / "snapshot")
    restarted.resume()
    if not TWIN:
        standby.kill()

    # A proxy that has ended closes each connection, as the death of a process does.
    to_sound.has_ended = True
    (to_restarted if MISSED_START else to_lost).has_ended = True
    if MISSED_START:
        primary.kill()
        primary.start()
    need("a credit with one mirror away", lambda: primary.credit(key="last"))
    to_restarted.has_ended = to_lost.has_ended = True
    if not control:
        hidden.start()
        need("a takeover", lambda: hidden.credit("100", key="hidden"))
        hidden.kill()
    restarted.kill()
    if not control:
        shutil.rmtree(restarted.data)
        (net.folder / "snapshot").rename(restarted.data)
    if COLD:
        primary.kill()
        primary.start()
    restarted.start()
    to_restarted.has_ended = False
    if within(10, lambda: primary.credit("10", key="after")):
        return False, "expected the primary to confirm nothing; it confirmed a credit"
    asks = primary.waits_for("tallow vouch")
    to_lost.has_ended = False

    def serving() -> Instance | None:
        if primary.process.poll() is not None:
            primary.start()
        return next((it for it in (primary, standby) if it.credit("10", key="after")), None)

    need("a credit with all three mirrors", serving, 60)
    balance, due = primary.balance() or standby.balance(), 12 if control else 112
    return asks and balance == due, f"expected a wait for `tallow vouch`, and then {due}; saw {asks}, and {balance}"


run(case)
