"""`--state` refuses `processing`, `closed` and `returning`, which invoices and reviews show as their states.

With --control it is given the names of their groups.
"""

from firm import CONTROL, must, open_account, pay, run
from operators import Network


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    shop, _ = open_account(b, "shop")
    must(b, "PUT", "/v1/accounts/shop/screening", {"screened": True})
    invoice = must(b, "POST", "/v1/accounts/shop/invoices", {"key": "order", "amount": "5"})["id"]
    pay(a, "main", "order", shop, "6", deliver="5", invoice=invoice)
    states = ["held", "partial", "pending"] if CONTROL else ["processing", "closed", "returning"]
    lists = [b.run("payments", "--account", "shop", "--kind", "invoice", "--state", it, "--json") for it in states]
    seen = [(it.code, invoice in it.out) for it in lists]
    return seen == [(0, True), (0, False), (0, False)], "three lists, and the invoice in the first", str(seen)


run(case)
