"""With two standbys, a hub's nodes forget the third instance while the second serves, and never find it.

Both standbys are added as the guide says. Instance 2 serves, instance 1's machine is lost, and then instance 2's.
Instance 3 takes over. The node, which ran all along and had known all three, has no hub from then on.
With --control the third address is written by hand into instance 2's `public_address`.
"""

import signal
import time

from frame import run
from operators import HOST, Network, need, within
from pairs import Pair


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "100 USD")
    pair = Pair(hub)
    folder, second, third = hub.folder / "standby-2", f"{HOST}:{hub.port + 4}", f"{HOST}:{net.ports()}"
    hub.must("init-standby", "--address", third, "--dir", folder)
    if control:
        pair.configs[1].write_text(pair.configs[1].read_text().replace(f',{second}"', f',{second},{third}"'))
    pair.stop(1)
    pair.stop(0, signal.SIGTERM)
    pair.start(0)
    pair.start(1)
    pair.await_standby()
    hub.deposit(a, "1 USD")

    pair.stop(0)  # Instance 3 starts just after, so that it is instance 2 that takes over.
    need("instance 2 to serve", lambda: pair.primary() == 1)
    net.spawn("hub", folder / "tallow.toml", net.folder / "third.log", {})
    hub.deposit(a, "1 USD")
    pair.await_standby()
    pair.stop(1)
    need("instance 3 to serve", lambda: pair.primary() == 2)
    hub.must("ledger", "deposit", a.invite, "1", "USD", "--customer", "main")
    held = within(30, lambda: a.balance() == 103)
    time.sleep(0.2)
    return (
        held,
        f"expected the node to follow and show 103; it shows {a.balance()}, and {a.get('/v1/status')['problems']}",
    )


run(case)
