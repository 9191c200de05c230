"""A restore loses a swap to the same node, and the price falls 2%. Its repeat must wait for the operator, whose charge with
the first answer's figures books both sides as they were. Nothing is swapped again, and a restart changes nothing.

With --exact it names what is to arrive, with --firm a firm quote, and with --own it goes to its payer's own account.
With --unpaid the operator says that it was not paid.
"""

import sys
from decimal import Decimal

from at_home import listed_keys, restore_beside, set_budget, shop_in_euros
from firm import must, open_account
from frame import run
from operators import Network, need, within
from restores import back_up_once
from unbacked import decide_all

AMINA = "/v1/accounts/amina"
IS_FIRM, IS_UNPAID = "--firm" in sys.argv, "--unpaid" in sys.argv


def case(net: Network, _control: bool) -> tuple[bool, str]:
    way, shop = shop_in_euros(net)
    a, payee = way.sender, "amina" if "--own" in sys.argv else "shop"
    set_budget(a)
    open_account(a, "amina", "100")
    a.must("account", "fee", "amina", "--fixed", "1 USD")
    back_up_once(a)
    order = {"key": "k", "to": shop.replace("shop", payee), "amount": "100"}
    if IS_FIRM:
        order |= {"quote": must(a, "POST", f"{AMINA}/quotes", order)["id"], "mode": "atomic"}
    else:
        order |= {"deliver": "98"} if "--exact" in sys.argv else {"minimum": "98"}
    first = must(a, "POST", f"{AMINA}/payments", order)
    need("the swap", lambda: first["state"] == "complete", 0)

    def books() -> tuple[object, ...]:
        it = a.get(f"{AMINA}/payments/k")
        figures = it["state"], Decimal(it["sent"]), Decimal(it["delivered"]), Decimal(it["fee"])
        return *figures, a.balance("amina", "USD"), a.balance(payee, "EUR"), a.balance("amina", field="reserved")

    expected = ("failed", 0, 0, 0, 100, 0, 0) if IS_UNPAID else books()
    way.feed.prices = '{"EUR": "1.02"}'
    restore_beside(a, way.maker)
    need("the price", lambda: (it := a.quote(shop, "99")) and it < 98, 60)
    must(a, "POST", f"{AMINA}/payments?wait_s=0", order)
    if not within(45, lambda: listed_keys(a) == ["k"]):
        return False, f"expected the repeat to wait for the operator; saw {books()}"
    a.must("restore", "--finish")
    sent, delivered = f"sent={first['sent']}", f"delivered={first['delivered']}"
    # With no figures it is tried at today's price, which a firm quote's cover allows.
    wrong = [sent, delivered, f"{sent} delivered=50", f"sent=101 {delivered}", *[""] * (not IS_FIRM)]
    refused = [decide_all(a, "--charge", it).code for it in wrong]
    a.restart()
    said = decide_all(a, "--send") if IS_UNPAID else decide_all(a, "--charge", f"{sent} {delivered}")
    within(10, lambda: books() == expected)
    seen = books()
    a.restart()
    is_kept = books() == seen and within(20, lambda: all(it["reconciled"] for it in a.get("/v1/books")))
    return (set(refused), said.code, seen, listed_keys(a)) == ({3}, 0, expected, []) and is_kept, (
        f"expected {expected}; wrong lines gave {refused}, the last {said.code} ({said.last_line}), then {seen}, kept: {is_kept}"
    )


run(case)
