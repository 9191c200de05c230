"""With the store down, a hub gets a new operator, but its config keeps the old. In the control the store works."""

from frame import run
from operators import Network


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    key = net.must("keygen", net.folder / "new.key").out.split()[-1]
    hub.must("backup", "set", net.folder / "store")
    if not control:
        (net.folder / "store").rename(net.folder / "away")
    seen = hub.run("ledger", "operator", key).code, key in hub.config.read_text()
    return seen == (0 if control else 4, True), f"expected the key in force to be in the config; saw {seen}"


run(case)
