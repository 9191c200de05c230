"""A return that the operator has redirected falls short, and "run this again" sends the rest to the payer's address.

The first return fails, since the payer has closed its account. The operator names another address, whose ceiling has no
room, so that fails too. The payer reopens, the ceiling is lifted, and the operator runs `review return` with no `--to`.
--control names the other address in the first return, which the review then remembers.
"""

from firm import CONTROL, call, must, open_account, pay, run
from operators import need


def case(net):
    a, b = net.line(2)
    shop, _ = open_account(a, "shop")
    open_account(b, "payer", "100")
    escrow, _ = open_account(b, "escrow", ceiling="0")
    must(a, "PUT", "/v1/accounts/shop/screening", {"screened": True})
    review = f"/v1/accounts/shop/reviews/{pay(b, 'payer', 'sale', shop, '60', refundable=True)['id']}"
    must(b, "DELETE", "/v1/accounts/payer")
    if not CONTROL:
        must(a, "POST", f"{review}/return")
    need(
        "the redirected return to fail",
        lambda: must(a, "POST", f"{review}/return?to={escrow}")["payment"]["state"] == "failed",
        80,
    )
    shown = must(a, "GET", review)["return_address"].split(".")[-1]
    must(b, "PUT", "/v1/accounts/payer", {"method": "USD@york", "reopen": True})
    must(b, "PUT", "/v1/accounts/escrow", {"method": "USD@york"})
    call(a, "POST", f"{review}/return")
    got = b.balance("escrow"), b.balance("payer") - 40
    return (
        got == (60, 0),
        "60 at escrow",
        f"the review's return_address was {shown}; escrow got {got[0]}, the payer {got[1]}",
    )


run(case)
