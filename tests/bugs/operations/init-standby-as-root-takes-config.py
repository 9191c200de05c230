"""`sudo tallow init-standby` leaves the config to root alone, so the service's user cannot start the node again.

Only root can show this. With --control the config is the caller's own.
"""

import os

from frame import run
from operators import HOST, Network, Node

SERVICE_USER = 4321


def case(net: Network, control: bool) -> tuple[bool, str]:
    a = Node(net, "a", "init", "a", "--hub", net.hub("york", "USD:2").invite)
    if not control and os.geteuid() == 0:
        os.chown(a.config, SERVICE_USER, SERVICE_USER)
    before = a.config.stat().st_uid
    a.must("init-standby", "--address", f"{HOST}:{a.port + 4}", "--dir", a.folder / "standby")
    after = a.config.stat().st_uid
    return after == before, f"expected the config to stay with user {before}; it is with {after}"


run(case)
