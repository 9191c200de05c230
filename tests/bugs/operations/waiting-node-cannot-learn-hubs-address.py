"""A hub moves to a new address, and a node's machine restarts. The node waits for the hub, and refuses to be told where.

Neither `tallow join` nor an edit with a reload is taken. Release 4724764 takes both. With --control the node's
mirrors stay up.
"""

import signal
import time

from operators import HOST, Network, within
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "100 USD")
    old, new = f"{HOST}:{hub.port}", f"{HOST}:{hub.port + 7}"
    hub.stop()
    hub.edit_config(old, new)
    hub.start()
    a.stop()
    if not CONTROL:
        a.stop_mirrors()
        a.mirrors = [net.spawn("mirror", it, a.log, {}) for it in a.folder.glob("mirror-*/tallow.toml")]
    a.process = net.spawn("node", a.config, a.log, {})
    time.sleep(3)
    joined = a.run("join", hub.invite.replace(old, new))
    a.add_config(f'[hub_addresses]\nyork = "{new}"')
    a.process.send_signal(signal.SIGHUP)
    has_hub = within(15, lambda: any(it["hub_up"] for it in a.get("/v1/status")["hub_accounts"]))
    return has_hub, "the node to reach its hub", f"{has_hub}, and `join` said: {joined.last_line[:160]}"


run(case)
