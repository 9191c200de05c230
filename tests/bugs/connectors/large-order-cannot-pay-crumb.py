"""An invoice in shillings lacks a crumb, and a payer of dollars who offers much for it is refused until its timeout.

The second receiver's dust is less than a billionth of a dollar brings. With --control 2 KES are lacking.
"""

from outside import CONTROL, allow_loopback_pointers, open_invoice, pay, run, told
from shillings import corridor


def case(net):
    _, payer, _, shop = corridor(net, 100000, 400000)
    for node in (payer, shop):
        allow_loopback_pointers(node)
    ends, seen = [], []
    for amount, dust in ((1000, "0.001"), (1001, "0.00000001")):
        shop.put("/v1/dust", {"dust": {"KES": dust}})
        url, read = open_invoice(shop, str(amount), "KES@york")
        first = str(amount - 2) if CONTROL else f"{amount - 1}.999999999"
        pay(shop, f"most-{amount}", to=url, amount=str(amount), deliver=first)
        rest = pay(payer, f"rest-{amount}", to=url, amount="15", timeout_s=5)
        invoice = read()
        ends.append(invoice["state"] == "paid" and invoice["received"] == f"{amount}.00")
        seen.append(f"the rest: {told(rest)}; the invoice is {invoice['state']}, with {invoice['received']}")
    return all(ends), "each invoice is paid, with just its amount", ". ".join(seen)


run(case)
