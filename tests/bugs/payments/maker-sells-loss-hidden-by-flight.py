"""A maker sells its customers' money while another payment in flight hides a loss that its hub has already shown.

The maker has 20,000 KES of its own, and a customer has 100,000 there. The maker and its hub are paused for 7 s with a
swap in flight, and the maker loses 5,150 KES. When the hub comes back, the customer's payment of 5,500 KES to a slow
node is in flight on that lane. Swaps then go on until the maker refuses. The control leaves that payment out.
"""

import signal
import time
from decimal import Decimal

from journal_rig import run
from operators import link, need
from shillings import corridor


def case(net, control):
    hub, sender, maker, receiver = corridor(net, customers=100_000, own=20_000)
    far = net.node("far", hub, "50000 KES")
    link(receiver, far, "26000 KES@york")
    need("a payment to the far node", lambda: maker.pay(far.address, "1").complete)
    time.sleep(2)
    need("a fresh route", lambda: maker.pay(far.address, "1").complete)
    need("another swap", lambda: sender.pay(receiver.address, "1", minimum="1").complete)

    def books():
        return next(row for row in maker.get("/v1/books") if row["method"] == "KES@york")

    def flying():
        return Decimal(maker.lane(receiver)["flying_out"]["value"])

    def begin(node, key, to, amount):
        order = {"key": key, "to": to, "amount": amount, "minimum": "1", "timeout_s": 40}
        node.api("POST", "/v1/accounts/main/payments?wait_s=0", order)

    receiver.process.send_signal(signal.SIGSTOP)
    begin(sender, "lost", receiver.address, "40")
    need("the swap to leave the maker", lambda: flying() > 5000, 3)
    hub.process.send_signal(signal.SIGSTOP)
    maker.process.send_signal(signal.SIGSTOP)
    receiver.process.send_signal(signal.SIGCONT)
    time.sleep(7)
    maker.process.send_signal(signal.SIGCONT)
    need("the swap to end", lambda: sender.get("/v1/accounts/main/payments/lost")["state"] == "complete")
    need("a fresh route", lambda: maker.pay(far.address, "1").complete)
    far.process.send_signal(signal.SIGSTOP)
    if not control:
        begin(maker, "slow", far.address, "5500")
        need("the customer's payment to leave", lambda: flying() > 5000, 3)
    hub.process.send_signal(signal.SIGCONT)
    need("the capture to show", lambda: Decimal(maker.lane(receiver)["counters"]["hold_out"]["captured"]) > 5000)
    time.sleep(1)
    lane, equity = maker.lane(receiver), books()["equity"]
    taken = Decimal(lane["counters"]["hold_out"]["captured"]) - Decimal(lane["counters"]["owed"])
    swaps = 0
    while swaps < 40 and (last := sender.pay(receiver.address, "10", timeout_s=3, minimum="1")).complete:
        swaps += 1
    far.process.send_signal(signal.SIGCONT)
    need("all payments to end", lambda: not maker.get("/v1/status")["pending_payments"] and not flying())
    need("the captures", lambda: Decimal(receiver.get("/v1/books")[0]["uncaptured"]) < 1)
    time.sleep(2)
    after = books()
    return Decimal(after["unbacked"]) > 0, (
        f"expected nothing unbacked; saw {after['unbacked']} KES unbacked after {swaps} swaps. Before them the hub "
        f"showed {taken} captured beyond what was owed, and the maker a loss of {lane['loss']} and equity of {equity} "
        f"(last swap: {last.why})"
    )


run(case)
