"""The payer's account is closed, so a refund is sent to another of its addresses, by hand under the refund's next key.
The refund is then repeated with --to that address. In the control the refund itself made that payment.
"""

from frame import run
from operators import Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    old, new = (a.open_account(name, "USD") for name in ("old", "new"))
    need("money for the payer", lambda: a.pay(old, "100").complete, 0)
    a.must("pay", b.address, "100", "USD", "--account", "old", "--key", "order", "--refundable")
    receipt = a.get("/v1/accounts/old/payments?key=order")["id"]
    a.must("account", "remove", "old")
    need("the first try to fail", lambda: b.run("refund", receipt).code == 3, 0)
    if control:
        b.must("refund", receipt, "--to", new)
    else:
        b.must("pay", new, "100", "USD", "--key", f"refund:{receipt}:2", "--memo", f"refund of {receipt}")
    again = b.run("refund", receipt, "--to", new)
    back = a.balance("new")
    return back == 100, f"expected 100 back; saw {back}, and exit {again.code}"


run(case)
