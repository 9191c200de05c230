"""A payer has sent 30 of 100 in pieces, and has had every answer, when its payee's node is restored. The payer is never restored.

The payee's operator credits the 30 with `--lost`, as the guide says. The payment must then end, at its timeout of 20 s.
It stays pending, and the charge that the guide asks for takes 100. In the control the credit comes after the payment's end.
With --released the payer runs the previous release.
"""

import signal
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
    back_up_once(b)
    must(a, "POST", f"{PAYMENTS}?wait_s=0", {"key": "k", "to": shop, "amount": "100", "mode": "auto", "timeout_s": 20})
    time.sleep(6)
    arrived = b.balance("shop")
    need("a part", lambda: 0 < arrived == Decimal(a.get(f"{PAYMENTS}/k")["sent"]), 0)
    (lost,) = {it["received"]["id"] for it in b.get("/v1/accounts/shop/history")["entries"] if "received" in it}
    a.process.send_signal(signal.SIGSTOP)  # Only so that the credit comes before its next try.
    restore_site(b)
    b.must("token", "reset")

    def credit() -> None:
        b.must("deposit", str(arrived), "USD", "--account", "shop", "--key", "lost-1", "--lost", lost)

    if not control:
        credit()
    a.process.send_signal(signal.SIGCONT)
    need("the link", lambda: carries(a, b), 60)
    b.must("restore", "--finish")
    ended = within(35, lambda: a.get(f"{PAYMENTS}/k")["state"] != "pending")
    if control:
        credit()
    paid = a.get(f"{PAYMENTS}/k")
    reserved = a.balance(field="reserved")
    a.run("payment", "k", "--cancel")
    cancelled = a.get(f"{PAYMENTS}/k")["state"]
    a.run("payment", "k", "--abandon", "--charge")
    charged = a.get(f"{PAYMENTS}/k")
    return ended, (
        f"expected it to end; it is {paid['state']} with {paid['sent']} sent and {reserved} reserved, the shop "
        f"has {b.balance('shop')}, and the last attempt is {paid['attempt_log'][-1]['message']!r}; "
        f"after a cancel it is {cancelled}, and after the operator's charge {charged['state']} with {charged['sent']} sent"
    )


run(case)
