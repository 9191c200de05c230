"""A payout to a key with no account at the hub is on its way when the hub's site is lost. The hub is restored.

Only the operator can know that the key is nobody's, so it returns the payout's review.
In the control the hub is only killed and started again.
"""

import signal
import time
from types import SimpleNamespace

from firm import CONTROL, run
from operators import need, within
from restores import back_up_once, decide, has_hub, payout, restore_site


def case(net):
    hub = net.hub("york", "USD:2")
    # A node may have an empty batch under way, and then sends no payout. So several try.
    nodes = [net.node(name, hub, "1000 USD") for name in "abc"]
    nobody = SimpleNamespace(key=net.must("keygen", net.folder / "nobody.key").out.split()[-1])
    back_up_once(hub)
    for node in nodes:
        need("an ordinary return", lambda node=node: "returned" in payout(node, nobody, "first", "900")["state"])
    hub.process.send_signal(signal.SIGSTOP)

    def pending():
        return [it for node in nodes if (it := payout(node, nobody, "k", "900"))["state"] == "pending"]

    pending()
    time.sleep(1)
    if CONTROL:
        hub.restart()
    else:
        restore_site(hub)
    need("the hub", lambda: has_hub(*nodes), 90)
    if not CONTROL:
        hub.must("restore", "--finish")

    def have_ended():
        for node in [] if CONTROL else nodes:
            decide(node, "k", "return")
        return not pending()

    within(45, have_ended)
    for node in nodes:
        node.restart()
    return (
        within(15, lambda: not pending()),
        "each payout of 900 to be returned",
        (
            f"{len(pending())} pending a minute after the finish, waiting for {[it['waits_for'] for it in pending()]}; the customers "
            f"have {[str(node.balance()) for node in nodes]}, and problems are {[node.get('/v1/status').get('problems') for node in nodes]}"
        ),
    )


run(case)
