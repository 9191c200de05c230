"""After a peer of the last release has died with a packet unread, a customer's payout of its balance waits for ever.

The peer is back, and the payment has been made since. With --control it restarts before the payment.
"""

import signal
import time

from late_capture import beside_old_peer
from operators import Network, need, within
from programs import PREVIOUS_RELEASE
from wire import CONTROL, pay, run


def case(net: Network) -> tuple[bool, str, str]:
    node, peer, _ = beside_old_peer(net)
    order = {"key": "k", "to": peer.address, "amount": "100", "mode": "whole", "timeout_s": 60}
    if not CONTROL:
        peer.process.send_signal(signal.SIGSTOP)
        pay(node, order, 0)
        time.sleep(8)
    new, net.binary = net.binary, PREVIOUS_RELEASE
    peer.restart()
    net.binary = new
    need("the payment", lambda: pay(node, order, 1)["state"] == "complete", 40)

    payout = {"key": "all", "amount": f"{node.balance():f}", "to": peer.key}

    def state() -> str:
        return str(node.insist("POST", "/v1/accounts/main/payouts", payout)[1]["state"])

    return within(40, lambda: state() == "paid"), f"a payout of {payout['amount']} to be paid", f"it is {state()}"


run(case)
