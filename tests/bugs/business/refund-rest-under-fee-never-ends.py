"""A refund that ends in part pays the fixed fee again on its next try, and is refused for good if the rest is under that fee.

The payer's ceiling has room for 61 of a refund of 64, less a fee of 2. The refund ends `partial`. The ceiling is lifted, and
the shop runs it again, as the guide says. --control gives the shop no fee.
"""

from firm import CONTROL, call, must, open_account, pay, run
from operators import SetupError


def case(net):
    a, b = net.line(2)
    open_account(b, "payer", "100", ceiling="100")
    shop, _ = open_account(a, "shop")
    path = f"/v1/accounts/shop/receipts/{pay(b, 'payer', 'sale', shop, '64', refundable=True)['id']}/refund"
    must(b, "POST", "/v1/accounts/payer/credits", {"key": "wages", "amount": "3"})
    if not CONTROL:
        must(a, "PUT", "/v1/accounts/shop/fee", {"fixed": {"USD@york": "2"}, "credit_to": "main"})
    first = must(a, "POST", f"{path}?wait_s=90")
    if first["state"] != "partial":
        raise SetupError(f"the first try was {first['state']}")
    must(b, "PUT", "/v1/accounts/payer", {"method": "USD@york"})
    status, again = call(a, "POST", path)
    said = again.get("state") or again["error"]["message"]
    return said == "complete", "the rest to be paid", f"{status} ({said}), and the shop keeps {a.balance('shop')}"


run(case)
