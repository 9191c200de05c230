"""A payout that its payee has credited goes back to its payer too, if the hub's restore is finished before the payee's
account is reopened. The payee's node is down meanwhile. With --old-payee it is up throughout, and runs the previous release.
With --old-hub both nodes are new and up, and the hub runs the previous release. With --all-up all are new and up.

With --control the account is reopened before the finish.
"""

import signal
import sys
import time

from frame import run
from operators import Network, Node, SetupError, need, within
from releases import on_previous
from restores import back_up_once, has_hub, listed, payout, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    old_payee, old_hub = "--old-payee" in sys.argv, "--old-hub" in sys.argv
    is_away = not (old_payee or old_hub or "--all-up" in sys.argv)
    with on_previous(net, not old_hub):
        hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "1000 USD")
    with on_previous(net, not old_hub):
        back_up_once(hub)
    with on_previous(net, not old_payee):
        b = Node(net, "b", "init", "b", "--hub", hub.invite, "--asset", "USD")
        b.start()
    opening = ("ledger", "deposit", b.invite, "0", "USD", "--key", "opening")
    hub.must(*opening)
    need("the nodes", lambda: has_hub(a, b))
    # The node has one batch under way at a time, and that may be an empty one. So it can take several tries.
    for key in "abcdefghij":
        hub.process.send_signal(signal.SIGSTOP)
        payout(a, b, key, "100")
        time.sleep(1)
        a.process.send_signal(signal.SIGSTOP)
        before = b.balance()
        hub.process.send_signal(signal.SIGCONT)
        if within(3, lambda before=before: b.balance() > before):
            break
        a.process.send_signal(signal.SIGCONT)
        need("the payee's credit", lambda before=before: b.balance() > before)
    else:
        raise SetupError("no answer was lost")
    a.stop()
    if is_away:
        b.stop()
    with on_previous(net, not old_hub):
        restore_site(hub)
    a.start()
    need("the nodes", lambda: has_hub(a) and (is_away or has_hub(b)), 90)
    time.sleep(4)
    if control:
        hub.must(*opening)
    hub.must("restore", "--finish")
    within(10, lambda: payout(a, b, key, "100")["state"] != "pending")
    if is_away:
        b.start()
    hub.must(*opening)
    need("the payout's end", lambda: has_hub(b) and payout(a, b, key, "100")["state"] != "pending", 60)
    time.sleep(2)
    return a.balance() + b.balance() == 1000, (
        f"expected payer and payee to have 1000 together; saw {a.balance()} and {b.balance()}, the payout "
        f"{payout(a, b, key, '100')['state']}, and {listed(a)} and {listed(b)} listed to make good"
    )


run(case)
