"""A clerk's `tallow` is of this release, and her operator's node still runs the previous release. In the control both are new."""

from firm import must
from frame import run
from operators import Network
from releases import PAYMENTS, on_previous, open_bureau, remittance


def case(net: Network, control: bool) -> tuple[bool, str]:
    with on_previous(net, control):
        a, b = net.line(2)
        sent = must(a, "POST", PAYMENTS, remittance("rent", open_bureau(b)))
    it = b.run("remittance", "return", sent["id"], "--reason", "not collected", "--account", "bureau")
    return it.code == 0, f"expected the remittance to be returned; saw exit {it.code}: {it.last_line}"


run(case)
