"""A payout to a key with no account, ordered as its hub is lost, stays pending for good after the hub's restore.

Only the operator can know that the key is nobody's, so it returns the payout's review. With --strict nobody does.
With --control the hub is only restarted, and the payout comes back. With --old-hub it runs the previous release.
"""

import signal
import sys
import time

from frame import run
from operators import Network, need, within
from releases import on_previous
from restores import decide, has_hub, restore_site

PAYOUTS = "/v1/accounts/main/payouts"


def case(net: Network, control: bool) -> tuple[bool, str]:
    is_old = "--old-hub" in sys.argv
    with on_previous(net, not is_old):
        hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "1000 USD")
    hub.must("backup", "set", net.folder / "store")
    stranger = net.must("keygen", net.folder / "stranger.key").out.split()[-1]
    order = {"key": "slip", "amount": "300", "to": stranger, "memo": "main"}
    hub.process.send_signal(signal.SIGSTOP)  # A machine that is lost closes no connection.
    a.api("POST", PAYOUTS, order)
    time.sleep(1)
    with on_previous(net, not is_old):
        hub.restart() if control else restore_site(hub)
    need("the node to call", lambda: has_hub(a), 90)
    hub.must("restore", "--finish")

    def has_it_back() -> bool:
        if not control and "--strict" not in sys.argv:
            decide(a, "slip", "return")
        return a.balance() == 1000

    is_back = within(20, has_it_back)
    if not is_back:
        with on_previous(net, not is_old):
            hub.restart()
        a.restart()
        is_back = within(20, has_it_back)
    return is_back, (
        f"expected the customer to have its 1000 again; saw {a.balance()}, the payout {a.api('POST', PAYOUTS, order)[1]}, "
        f"and the problems {a.get('/v1/status')['problems']}"
    )


run(case)
