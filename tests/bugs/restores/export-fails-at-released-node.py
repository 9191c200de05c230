"""This release's command exports a period from a node on the previous release. In the control the node runs this release."""

from frame import run
from operators import Network
from programs import PREVIOUS_RELEASE

RELEASED = PREVIOUS_RELEASE


def case(net: Network, control: bool) -> tuple[bool, str]:
    newest = net.binary
    net.binary = newest if control else RELEASED
    a = net.node("a", net.hub("york", "USD:2"), "100 USD")
    net.binary = newest
    said = a.run("export", "history", "--since", "2020-01-01T00:00:00Z")
    return said.code == 0, f"expected an export; saw exit {said.code}: {said.last_line[:90]}"


run(case)
