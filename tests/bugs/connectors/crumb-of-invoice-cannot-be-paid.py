"""An invoice that lacks a crumb stays open, and a Tallow payer in another currency cannot pay the rest.

999.9999999 of 1,000 KES have arrived. A payer of dollars offers up to 1 USD for the rest. With --control 0.002 KES is lacking.
"""

from operators import need
from outside import CONTROL, allow_loopback_pointers, open_invoice, pay, run, told
from shillings import corridor


def case(net):
    _, payer, _, shop = corridor(net, 100000, 400000)
    for node in (payer, shop):
        allow_loopback_pointers(node)
    need("a payment", lambda: payer.pay(shop.address, "1", minimum="1").complete)
    url, read = open_invoice(shop, "1000", "KES@york")
    pay(shop, "most", to=url, amount="1000", deliver="999.998" if CONTROL else "999.9999999")
    rest = pay(payer, "rest", to=url, amount="1", timeout_s=5) if read()["state"] == "open" else None
    invoice = read()
    seen = f"the rest: {rest and told(rest)}; the invoice is {invoice['state']}, with {invoice['received']}"
    return invoice["state"] == "paid", "the invoice is paid", seen


run(case)
