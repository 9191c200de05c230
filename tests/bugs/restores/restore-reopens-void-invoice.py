"""An invoice is voided, its node is lost at once, and it is restored. The store never fails.

The control first waits until the backup has that.
"""

from frame import run
from operators import Network, carries, need
from restores import restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, shop = net.line(2)
    invoice = shop.must("invoice", "add", "50", "USD", "--json").json()["id"]
    shop.must("backup", "set", net.folder / "store")
    shop.must("invoice", "void", invoice)
    if control:
        shop.must("account", "freeze", "main")
    restore_site(shop)
    shop.must("token", "reset")
    need("the link", lambda: carries(a, shop), 60)
    state = shop.get(f"/v1/accounts/main/invoices/{invoice}")["state"]
    return state != "open", f"expected the invoice to stay void; saw it {state}"


run(case)
