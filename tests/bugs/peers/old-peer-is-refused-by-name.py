"""An upgraded node carries nothing for a peer that runs 7ee4699c, and its log says why. With --control the peer runs the previous release."""

from operators import Network, within
from programs import FOURTH_RELEASE, PREVIOUS_RELEASE
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    new, net.binary = net.binary, PREVIOUS_RELEASE if CONTROL else FOURTH_RELEASE
    upgraded, old = net.line(2, hold="100 USD")
    net.binary = new
    net.upgrade_others(upgraded, old)
    upgraded.restart()
    is_named = within(5, lambda: "a peer that runs a release before 0.5" in upgraded.log.read_text())
    paid = [one.pay(other.address, "1", 3).complete for one, other in ((upgraded, old), (old, upgraded))]
    return (
        (bool(is_named), paid) == (not CONTROL, [CONTROL] * 2),
        "a refusal that names the release, and no payment either way",
        f"named: {is_named}; paid: {paid}",
    )


run(case)
