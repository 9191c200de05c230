"""Paying a voided invoice by its URL is refused as if its wallet did not speak Interledger.

With --control it is not voided.
"""

from firm import must
from operators import Network
from outside import CONTROL, allow_loopback_pointers, open_invoice, pay, run, told


def case(net: Network) -> tuple[bool, str, str]:
    payer, shop = net.line(2)
    allow_loopback_pointers(payer)
    url, read = open_invoice(shop, "5")
    if not CONTROL:
        must(shop, "POST", f"/v1/accounts/shop/invoices/{read()['id']}/void")
    end = told(pay(payer, "order", to=url, amount="6"))
    return ("complete" if CONTROL else "voided") in end, "a payment, or the true cause", end


run(case)
