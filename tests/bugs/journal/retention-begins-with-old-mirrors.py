"""`tallow backup retain` is refused while a mirror runs 0873548, which could never be refilled."""

from frame import run
from operators import Network, within
from programs import THIRD_RELEASE


def case(net: Network, _control: bool) -> tuple[bool, str]:
    hub, new = net.hub("york", "USD:2"), net.binary
    net.binary = THIRD_RELEASE
    a = net.node("a", hub, "100 USD")
    net.binary = new
    a.restart()
    a.must("backup", "set", net.folder / "store")
    refusal = a.run("backup", "retain", "30")
    a.stop_mirrors()
    a.start_mirrors()
    is_taken = within(30, lambda: a.run("backup", "retain", "30").code == 0)
    return "earlier release" in refusal.err and is_taken, f"expected a refusal until they were upgraded; saw {refusal}"


run(case)
