"""Payer and payee lose one site. The payee's operator credits the receipt, and the payer repeats.

The operator reverses the credit, releases the review, and repeats the credit word for word.
In the control the payer does not repeat.
"""

from firm import open_account, pay
from frame import run
from operators import Network, carries, need
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    shop, _ = open_account(b, "shop")
    for node in (b, a):
        back_up_once(node)
    id = pay(a, "main", "rent", shop, "100")["id"]
    a.stop()
    for node in (b, a):
        restore_site(node)
        node.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a), 60)
    words = "deposit", "100", "USD", "--account", "shop", "--key", "lost-1", "--lost", id
    b.must(*words)
    if not control:
        pay(a, "main", "rent", shop, "100")
        b.api("POST", "/v1/accounts/shop/credits/lost-1/reversal")
        b.must("review", "release", id, "--account", "shop")
    again = b.run(*words)
    return "different request" not in again.err, (
        f"expected to hear of the first credit; saw exit {again.code}: {again.last_line}"
    )


run(case)
