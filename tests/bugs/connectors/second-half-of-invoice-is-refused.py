"""Two payers each `deliver` half of an invoice by its URL. The first brings a little more, so the second is refused.

Nobody's price moves. --control pays from the invoice's own currency.
"""

from firm import CONTROL, call, must, open_account, run
from operators import Network, need


def case(net: Network) -> tuple[bool, str, str]:
    corridor = net.corridor("400 USD", "50000 KES", '{"KES": "0.008"}')
    shop = corridor.receiver
    payer, limit = (shop, "600") if CONTROL else (corridor.sender, "10")
    payer.edit_config("[api]\n", "[api]\nprivate_pointers = true\n")
    payer.restart()
    need("a quote", lambda: corridor.quote("1"))
    open_account(shop, "shop", method="KES@york", interledger={"spsp": True})
    url = must(shop, "POST", "/v1/accounts/shop/invoices", {"key": "dinner", "amount": "1000"})["url"]
    seen = []
    for key in ("first", "second"):
        order = {"key": key, "to": url, "amount": limit, "deliver": "500", "mode": "auto"}
        status, answer = call(payer, "POST", "/v1/accounts/main/payments", order)
        seen.append(answer["delivered"] if status == 200 else f"{status} {answer['error']['message']}")
    return seen == ["500.00", "500.00"], "exactly 500.00 twice", str(seen)


run(case)
