"""Each layout that the guides of 0873548 describe is upgraded under load as docs/guides/upgrading.md says.

Nothing is lost, and nobody ends up with fewer copies: where a mirror is lacking, the new standby says what to type, and
fences nothing. The mirrors' own machines are played by 127.0.0.2. With --control only the layout without a standby runs.
"""

import os
import signal
import time
from pathlib import Path

from frame import run
from journal_rig import Credits, Instance, Mirror, Process, Site, endpoints
from operators import HOST, Network, need

ELSEWHERE = "127.0.0.2"
# The mirrors, where they are, the spares and the standbys.
LAYOUTS = [(2, HOST, 0, 0), (3, ELSEWHERE, 1, 0), (2, ELSEWHERE, 1, 1), (3, ELSEWHERE, 0, 1), (3, HOST, 0, 2)]


def restart(process: Process) -> None:
    process.process.terminate()
    process.process.wait()
    process.start()


def primary_of(instances: list[Instance]) -> Instance:
    need("a primary", lambda: any(it.is_mirrored() for it in instances), 60)
    return next(it for it in instances if it.is_ready())


def add_mirror(net: Network, site: Site, primary: Instance, standby: Instance) -> None:
    """The standby has just been started on the new program."""
    epoch = primary.journal()["epoch"]
    need("its refusal", lambda: standby.process.poll() is not None)
    need(
        "what to type", lambda: f"init-mirror --address {HOST}:PORT --client {site.node.key}" in standby.log.read_text()
    )
    need("the primary to go on", lambda: primary.credit("0.01") and primary.journal()["epoch"] == epoch)
    site.mirrors.append(Mirror(net, site.node.folder / "beside", site.node.key).start())
    standby.set("mirrors", endpoints(site.mirrors))
    if len(site.mirrors) == 3:
        primary.set("mirrors", endpoints(site.mirrors))
        primary.process.send_signal(signal.SIGHUP)
        need("three mirrors", lambda: [it["caught_up"] for it in primary.journal()["mirrors"]] == [True] * 3)
    standby.start()


def upgrade(net: Network, site: Site, lacks_mirror: bool) -> str | None:
    """What went wrong, if anything did."""
    instances = [site.primary, *site.standbys]
    credits = Credits(instances)
    credits.start()
    for mirror in [*site.mirrors, *site.spares]:
        restart(mirror)
        time.sleep(1)
        primary = primary_of(instances)
    for standby in (it for it in instances if it is not primary):
        restart(standby)
        if lacks_mirror:
            add_mirror(net, site, primary, standby)
    if site.standbys:
        time.sleep(4)
        need("a takeover to be possible", primary.can_take_over, 60)
    primary.set("mirrors", endpoints(site.mirrors))
    restart(primary)
    time.sleep(1)
    need("every mirror to vote", lambda: len(primary_of(instances).journal()["mirrors"]) == len(site.mirrors), 60)
    if site.standbys:
        # The point of it all: a primary and a mirror can now be lost together.
        need("a takeover to be possible", lambda: primary_of(instances).can_take_over(), 60)
        primary_of(instances).kill()
        site.mirrors[-1].kill()
    before = credits.confirmed
    need("more credits", lambda: credits.confirmed > before + 20, 60)
    credits.is_to_end = True
    credits.join()
    balance = int(next(it for it in instances if it.is_ready()).balance())
    return None if balance == credits.confirmed else f"{balance} of {credits.confirmed}"


def case(net: Network, control: bool) -> tuple[bool, str]:
    new, old = net.binary, Path(os.environ["TALLOW_PREVIOUS"]).resolve()
    net.binary = old
    hub, faults = net.hub("york", "USD:2"), []
    for number, (mirrors, host, spares, standbys) in enumerate(LAYOUTS[:1] if control else LAYOUTS):
        net.binary = old
        site = Site(net, hub, f"n{number}", mirrors, spares, standbys, host).start(60)
        net.binary = new
        if fault := upgrade(net, site, lacks_mirror=standbys > 0 and host == ELSEWHERE):
            faults.append(f"{LAYOUTS[number]}: {fault}")
    return not faults, f"expected as much as was confirmed in each layout; saw {faults or 'that'}"


run(case)
