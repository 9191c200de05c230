"""One site has a payer's node and a payee's. Their backups have 30 of a payment of 100 in pieces. It completes, and the site is lost.

The payee's operator credits the total with `--lost`, as the guide says. The payer must not be told that only 30 arrived.
With --unseen the payee's backup is from before the payment, and with --released the payer also runs the previous release.
In the control the payee's node is not lost.
"""

import sys
import time
from decimal import Decimal

from firm import must, open_account
from frame import run
from operators import Network, carries, need, within
from releases import on_previous
from restores import back_up_once, restore_site

PAYMENTS = "/v1/accounts/main/payments"


def case(net: Network, control: bool) -> tuple[bool, str]:
    is_released = "--released" in sys.argv
    with on_previous(net, not is_released):
        a, b = net.line(2, hold="50 USD")
    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    shop, _ = open_account(b, "shop", ceiling="30")
    is_unseen = ("--unseen" in sys.argv or is_released) and not control
    if is_unseen:
        back_up_once(b)
    order = {"key": "k", "to": shop, "amount": "100", "mode": "auto", "timeout_s": 60}
    must(a, "POST", f"{PAYMENTS}?wait_s=0", order)
    need("a part", lambda: 0 < b.balance("shop") == Decimal(a.get(f"{PAYMENTS}/k")["sent"]))
    lost = [a] if control else [a, b]
    for node in [a] if is_unseen else lost:
        back_up_once(node)

    def lift() -> None:
        must(b, "PUT", "/v1/accounts/shop", {"method": "USD@york", "ceiling": "1000"})

    lift()
    need("the whole", lambda: a.get(f"{PAYMENTS}/k")["state"] == "complete", 40)
    id = a.get(f"{PAYMENTS}/k")["id"]
    time.sleep(3)
    a.stop()
    if not control:
        restore_site(b)
        b.must("token", "reset")
        lift()
        b.must("deposit", "100", "USD", "--account", "shop", "--key", "lost-1", "--lost", id)
    with on_previous(net, not is_released):
        restore_site(a)
        a.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a), 60)
    a.api("POST", f"{PAYMENTS}?wait_s=3", order)
    for node in lost:
        node.must("restore", "--finish")
    within(25, lambda: a.get(f"{PAYMENTS}/k")["state"] != "pending")
    it = a.get(f"{PAYMENTS}/k")
    advice = (it.get("failure") or {}).get("advice", "")
    if "pay only the rest" in advice:
        a.pay(shop, str(100 - Decimal(it["sent"])), 30, mode="auto")
    return b.balance("shop") == 100, (
        f"expected the shop to have 100; it has {b.balance('shop')}, since the payment is {it['state']} "
        f"with {it['delivered']} delivered, and advises {advice!r}"
    )


run(case)
