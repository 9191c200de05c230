"""With the store down, `ledger token add` replaces a token and does not show the new one. With --control the store works."""

import re

from frame import run
from operators import Network


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    old = hub.must("ledger", "token", "add", "carol").out.split()[-1]
    hub.must("backup", "set", net.folder / "store")
    if not control:
        (net.folder / "store").rename(net.folder / "away")
    done = hub.run("ledger", "token", "add", "carol")
    tokens = [old, *re.findall("[0-9a-f]{40}", done.out + done.err)]
    working = [it for it in tokens if hub.run("ledger", "members", "--token", it).code == 0]
    return bool(working), f"expected Carol to have a token; saw exit {done.code}, and {len(working)} known ones work"


run(case)
