"""After a restore the operator credits a lost receipt with the wrong --invoice, and reverses that credit.

That invoice stays `paid` with 100 received, though nobody has paid it, and its real payer is refused.
In the control the credit names no invoice.
"""

from frame import run
from operators import Network, carries, need
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    shop = b.open_account("shop", "USD")
    invoice = b.must("invoice", "add", "100", "USD", "-a", "shop", "--json").json()["id"]
    back_up_once(b)
    id = a.must("pay", shop, "100", "USD", "--json").json()["id"]
    restore_site(b)
    b.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a), 60)
    b.must(
        "deposit", "100", "USD", "-a", "shop", "--key", "slip", "--lost", id, *["--invoice", invoice] * (not control)
    )
    b.must("reverse", "slip", "-a", "shop")
    b.must("restore", "--finish")
    shown = b.get(f"/v1/accounts/shop/invoices/{invoice}")
    paid = a.run("pay", shop, "101", "USD", "--deliver", "100", "--invoice", invoice)
    return (shown["state"], paid.code) == ("open", 0), (
        f"expected an open invoice; it is {shown['state']} with {shown['received']} received, the shop has "
        f"{b.balance('shop')}, and its payer gets exit {paid.code}: {paid.last_line}"
    )


run(case)
