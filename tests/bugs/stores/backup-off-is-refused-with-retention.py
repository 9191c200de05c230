"""With retention and a lost store, `status` advises `backup off`, which is refused with steps that need that store.

With --control there is no retention.
"""

from frame import run
from operators import Network, need
from retained import move_history


def case(net: Network, control: bool) -> tuple[bool, str]:
    a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    store = net.folder / "store"
    a.must("backup", "set", store) if control else move_history(a)
    store.rename(net.folder / "away")
    need("the advice", lambda: "tallow backup off" in a.run("status").out)
    off = a.run("backup", "off")
    return off.code == 0 or "--old-store-is-lost" in off.err, f"expected it to work or name a cure; saw {off.last_line}"


run(case)
