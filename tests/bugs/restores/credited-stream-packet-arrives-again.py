"""A shop's node takes a payment of 40 to its payment pointer, and shows it. Its line fails before the Fulfill gets out, and
then its site is lost. Its operator credits the receipt with `--lost`. The payer, which was never restored, sends the packet again.

In the control the payment goes to the shop's Tallow address. With `--late` its time has run out before the line is back.
Its operator charges a payment whose receiver says that it has credited it.
With `--payer-first` the credit is asked for only once the payment has ended.
"""

import sys
import threading
import time

from firm import CONTROL, must, open_account, run
from one_way import one_way_line
from operators import HOST, carries, need, within
from outside import allow_loopback_pointers, api_url
from restores import back_up_once, restore_site

PAYMENTS = "/v1/accounts/main/payments"


class Line:
    """It drops all that comes back, from when the shop has money until it is mended."""

    def __init__(self, node):
        self.node, self.state = node, "sound"

    def wait(self):
        if self.state == "failing" and self.node.balance("shop"):
            self.state = "down"
        if self.state == "down":
            threading.Event().wait()


def case(net):
    hub = net.main_hub = net.hub("york", "USD:2")
    a, b = (net.node(name, hub, "10000 USD") for name in "ab")
    allow_loopback_pointers(a)
    hub.must("ledger", "deposit", b.invite, "500", "USD")
    line, lanes = Line(b), {"USD@york": {"hold": "1000", "cap": "500", "largest_packet": "100"}}
    a.put("/v1/peers/b", {"key": b.key, "address": f"{HOST}:{one_way_line(net, b.port, line)}", "lanes": lanes})
    b.put("/v1/peers/a", {"key": a.key, "lanes": lanes})
    need("a payment", lambda: carries(a, b) and a.pay(b.address, "1").complete, 60)
    shop, _ = open_account(b, "shop", interledger={"spsp": True})
    back_up_once(b)
    line.state = "failing"
    order = {"key": "k", "to": shop if CONTROL else f"{api_url(b)}/pay/shop", "amount": "40", "mode": "auto"}
    must(a, "POST", f"{PAYMENTS}?wait_s=0", order | {"timeout_s": 2 if "--late" in sys.argv else 120})
    need("the line to fail", lambda: line.state == "down")
    (lost,) = [it["received"] for it in b.get("/v1/accounts/shop/history")["entries"] if "received" in it]
    restore_site(b)
    b.must("token", "reset")
    credit = ("deposit", lost["delivered"], "USD", "--account", "shop", "--key", "lost-1", "--lost", lost["id"])
    is_payer_first = "--payer-first" in sys.argv
    if not is_payer_first:
        b.must(*credit)
    time.sleep(3)
    line.state = "sound"

    def has_ended():
        if "credited it by hand" in str(a.get(f"{PAYMENTS}/k")):
            return a.run("payment", "k", "--abandon", "--charge")
        return a.get(f"{PAYMENTS}/k")["state"] not in ("pending", "abandoned")

    within(100, has_ended)
    if is_payer_first:
        b.run(*credit)
    paid = a.get(f"{PAYMENTS}/k")
    return (
        b.balance("shop") == float(paid["sent"]),
        "the shop to have what its payer paid",
        (
            f"the payment {paid['state']} with {paid['sent']} sent; {lost['delivered']} credited as lost; "
            f"the shop has {b.balance('shop')}, and {b.balance('shop', field='held')} is held for review"
        ),
    )


run(case)
