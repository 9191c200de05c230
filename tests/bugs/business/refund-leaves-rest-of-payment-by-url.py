"""A refund of a Tallow node's payment to an invoice's URL says `complete`, and the rest that then arrives cannot be refunded.

It is business/refund-leaves-rest-of-payment, with the invoice's URL for the shop's address. With --pointer it is the shop's payment pointer.
--control raises the ceiling in place of the early refund.
"""

import sys
import time

from firm import CONTROL, call, must, open_account, run
from operators import Network, need
from outside import allow_loopback_pointers, api_url


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    allow_loopback_pointers(a)
    need("a route", lambda: a.quote(b.address, "1"))
    open_account(b, "shop", ceiling="300", interledger={"spsp": True})
    if "--pointer" in sys.argv:
        url = api_url(b) + "/pay/shop"
    else:
        url = must(b, "POST", "/v1/accounts/shop/invoices", {"key": "order", "amount": "500"})["url"]
    before = a.balance()
    order = {"key": "order", "to": url, "amount": "500", "mode": "auto", "timeout_s": 600}
    call(a, "POST", "/v1/accounts/main/payments?wait_s=1", order)
    need("a part", lambda: b.balance("shop") > 0)
    history = lambda: b.get("/v1/accounts/shop/history")["entries"]
    receipts = lambda: {it["received"]["id"] for it in history() if "received" in it}
    (first,) = receipts()
    refund = lambda receipt: b.run("refund", receipt, "--account", "shop", "--to", a.address)
    time.sleep(62)
    if not CONTROL:
        print(f"early refund: exit {refund(first).code}")
    must(b, "PUT", "/v1/accounts/shop", {"method": "USD@york", "interledger": {"spsp": True}})
    need("the payment's end", lambda: a.get("/v1/accounts/main/payments/order")["state"] != "pending", 60)
    codes, kept = [refund(receipt).code for receipt in receipts()], b.balance("shop")
    return (
        kept == 0,
        "all back with the payer, once every receipt has been refunded",
        f"exits {codes}, the shop keeps {kept}, and the payer is {before - a.balance()} short",
    )


run(case)
