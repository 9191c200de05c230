"""A hub that restarts while its store is down refuses the statements of days that the backup has long had.

With --control it does not restart.
"""

import time

from frame import run
from operators import Network, need, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a, store, day = net.node("a", hub, "10 USD"), net.folder / "store", time.strftime("%F", time.gmtime())
    hub.must("ledger", "close", day)
    hub.must("backup", "set", store)
    ask = ("ledger", "statement", a.invite, "--day", day)
    need("the statement", lambda: hub.run(*ask).code == 0)
    store.rename(net.folder / "away")
    store.write_text("")
    if not control:
        hub.restart()
    held = within(15, lambda: hub.run(*ask).code == 0)
    return held, f"expected the statement of a day that the backup has; saw {hub.run(*ask).last_line}"


run(case)
