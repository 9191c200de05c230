"""An invoice lacks a billionth of a dollar, and a payer of dollars fails with R01: each of three relays rounds its fee up.

With --control a cent is lacking.
"""

from operators import need
from outside import CONTROL, allow_loopback_pointers, open_invoice, pay, run, told


def case(net):
    payer, *_, shop = net.line(5)
    for node in (payer, shop):
        allow_loopback_pointers(node)
    need("a payment", lambda: payer.pay(shop.address, "1").complete)
    url, read = open_invoice(shop, "50")
    pay(shop, "most", to=url, amount="50", deliver="49.99" if CONTROL else "49.999999999")
    rest = pay(payer, "rest", to=url, amount="15", timeout_s=5)
    invoice = read()
    seen = f"the rest: {told(rest)}; the invoice is {invoice['state']}, with {invoice['received']}"
    return invoice["state"] == "paid", "the invoice is paid", seen


run(case)
