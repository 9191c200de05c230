"""An upgraded node carries nothing for a peer that runs 4724764, and its log says why. With --control the peer runs 0873548."""

from operators import Network, within
from programs import SECOND_RELEASE, THIRD_RELEASE
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    new, net.binary = net.binary, THIRD_RELEASE if CONTROL else SECOND_RELEASE
    upgraded, old = net.line(2, hold="100 USD")
    net.binary = new
    upgraded.restart()
    is_named = within(5, lambda: "runs release 4724764" in upgraded.log.read_text())
    paid = [one.pay(other.address, "1", 3).complete for one, other in ((upgraded, old), (old, upgraded))]
    return (
        (bool(is_named), paid) == (not CONTROL, [CONTROL] * 2),
        "a refusal that names the release, and no payment either way",
        f"named: {is_named}; paid: {paid}",
    )


run(case)
