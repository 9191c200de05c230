"""Both ends lose a payment of 100, which is paid again. Its credit is mistyped as 1000, and opens a review of that.

The reversal must end that review and restore the equity. The right credit must open one of 100, which outlives a restart
and a repeat of the reversal, and can be returned. After that it cannot be reversed. In the control nothing is mistyped.
"""

from decimal import Decimal

from firm import open_account, pay
from frame import run
from operators import Network, carries, need, within
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    (shop, _), (own, _) = open_account(b, "shop"), open_account(a, "own")

    def books() -> tuple[list[str], Decimal]:
        need("word from the hub", lambda: b.get("/v1/books")[0]["equity"], 60)
        return [it["amount"] for it in b.get("/v1/reviews")["reviews"]], Decimal(b.get("/v1/books")[0]["equity"])

    def credit(amount: str, key: str) -> int:
        return b.run("deposit", amount, "USD", "--account", "shop", "--key", key, "--lost", id).code

    def reverse(key: str) -> int:
        return b.run("reverse", key, "--account", "shop").code

    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    need("its capital", lambda: books()[1] == 500)
    for node in (a, b):
        back_up_once(node)
    id = pay(a, "main", "k", shop, "100")["id"]
    a.stop()
    for node in (b, a):
        restore_site(node)
        node.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a), 60)
    pay(a, "main", "k", shop, "100")
    _, equity = books()
    if not control:
        need("the mistyped credit", lambda: credit("1000", "wrong") == 0, 0)
        if (undone := (reverse("wrong"), *books())) != (0, [], equity):
            return False, f"expected the reversal to leave no review and an equity of {equity}; saw {undone}"
    code = credit("100", "right")
    b.restart()
    reverse("wrong")
    credit("100", "once-more")
    if (redone := (code, *books())) != (0, ["100.00"], equity - 100):
        return False, f"expected the right credit to open one review of 100, out of {equity}; saw {redone}"
    for node in (a, b):
        node.must("restore", "--finish")
    need("the way back", lambda: carries(b, a) and b.quote(own, "100"), 60)
    (review,) = b.get("/v1/reviews")["reviews"]
    b.run("review", "return", review["id"], "--account", review["account"], "--to", own)
    within(60, lambda: a.balance("own") == 100)
    seen = reverse("right") != 0, b.balance("shop"), a.balance("own")
    return seen == (True, 100, 100), f"expected a refused reversal, and 100 for the shop and the payer; saw {seen}"


run(case)
