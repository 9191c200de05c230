"""A standby of the previous release counts as ready behind an upgraded primary, takes over, and aborts at what that has written.

In the control the standby is upgraded too.
"""

from frame import run
from journal_rig import Site
from operators import Network, link, need, within
from releases import PAYMENTS, on_previous, open_bureau, remittance


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    b = net.node("b", hub, "1000 USD")
    to = open_bureau(b)
    with on_previous(net, control):
        site = Site(net, hub, standbys=1).start()
    old, new = site.primary, site.standbys[0]
    hub.deposit(site.node, "1000 USD")
    link(site.node, b, "100 USD")
    for process in [*site.mirrors, new]:
        process.kill()
        process.start()
        need("a takeover to be possible", lambda: old.credit() and old.is_mirrored() and old.can_take_over())
    need("the handover", lambda: old.run("handover").code == 0)
    need("the remittance", lambda: new.api("POST", PAYMENTS, remittance("k", to))[0] == 200)
    need("its status", lambda: new.api("GET", f"{PAYMENTS}/k")[1].get("status"))
    if not within(5, new.can_take_over):
        return True, "the old standby does not count as ready"
    new.kill()
    if not within(15, old.is_ready):
        return True, "the old standby did not take over"
    answer = old.api("GET", f"{PAYMENTS}/k")[0]
    within(2, lambda: old.process.poll() is not None)
    return answer == 200, (
        f"expected the standby to refuse the journal or to read it; it took over, a GET got {answer}, "
        f"and its exit status is {old.process.poll()}"
    )


run(case)
