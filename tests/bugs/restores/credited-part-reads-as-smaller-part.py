"""One site has a payer's node and a payee's. Of a payment of 100 in pieces, the payee's backup has 30 and the payer's 50.

It ends `partial` at 80, and the site is lost. The payee's operator credits the 80 with `--lost`. The payer's repeat must not
say that 50 arrived, and advise paying the rest. In the control both backups have 30.
"""

import time
from decimal import Decimal

from firm import must, open_account
from frame import run
from operators import Network, carries, need, within
from restores import back_up_once, restore_site

PAYMENTS = "/v1/accounts/main/payments"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2, hold="50 USD")
    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    shop, _ = open_account(b, "shop", ceiling="30")
    order = {"key": "k", "to": shop, "amount": "100", "mode": "auto", "timeout_s": 25, "packet": "10"}
    must(a, "POST", f"{PAYMENTS}?wait_s=0", order)

    def lift(ceiling: int) -> None:
        must(b, "PUT", "/v1/accounts/shop", {"method": "USD@york", "ceiling": str(ceiling)})

    def reach(ceiling: int) -> None:
        lift(ceiling)
        need("a part", lambda: ceiling - 10 < b.balance("shop") == Decimal(a.get(f"{PAYMENTS}/k")["sent"]))

    reach(30)
    back_up_once(b)
    reach(30 if control else 50)
    back_up_once(a)
    reach(80)
    need("its end", lambda: a.get(f"{PAYMENTS}/k")["state"] == "partial", 60)
    first = a.get(f"{PAYMENTS}/k")
    time.sleep(2)
    a.stop()
    restore_site(b)
    b.must("token", "reset")
    lift(1000)
    b.must("deposit", first["delivered"], "USD", "--account", "shop", "--key", "lost-1", "--lost", first["id"])
    restore_site(a)
    a.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a), 60)
    a.api("POST", f"{PAYMENTS}?wait_s=3", order)
    for node in (a, b):
        node.must("restore", "--finish")
    within(15, lambda: a.get(f"{PAYMENTS}/k")["state"] != "pending")
    it = a.get(f"{PAYMENTS}/k")
    advice = (it.get("failure") or {}).get("advice", "")
    return it["state"] == "pending" or it["delivered"] == first["delivered"], (
        f"expected it to show {first['delivered']} delivered, or to wait for the operator; the shop has {b.balance('shop')}, "
        f"and it is {it['state']} with {it['sent']} charged and {it['delivered']} delivered, and advises {advice!r}"
    )


run(case)
