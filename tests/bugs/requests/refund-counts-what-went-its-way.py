"""A payer's account is closed. Four receipts go back to its new one, partly by hand under their refunds' keys.

Each refund is repeated with and without --to. In the control the refunds make all the payments.
"""

from frame import run
from operators import Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    old, new = (a.open_account(name, "USD") for name in ("old", "new"))
    need("money for the payer", lambda: a.pay(old, "40").complete, 0)
    need("money to pay twice with", lambda: a.pay(b.address, "50").complete, 0)

    def receipt(key: str, *options: str) -> str:
        a.must("pay", b.address, "10", "USD", "--account", "old", "--key", key, *options)
        return str(a.get(f"/v1/accounts/old/payments?key={key}")["id"])

    def by_hand(id: str, amount: str) -> None:
        if not control:
            b.must("pay", new, amount, "USD", "--key", f"refund:{id}:1")

    whole, part, early = (receipt(key, "--refundable") for key in ("whole", "part", "early"))
    nameless = receipt("nameless")
    a.must("account", "remove", "old")
    for id, amount in ((whole, "10"), (part, "3"), (early, "10"), (nameless, "10")):
        by_hand(id, amount)
    for _ in range(4):
        need("a try to fail", lambda: b.run("refund", early).code != 0, 0)
    before, codes = a.balance(), []
    for id in (whole, part, early, nameless):
        codes += [b.run("refund", id, *way).code for way in (("--to", new), (), ("--to", new))]
        b.run("refund", id, "--to", a.address)
    expected, seen = ([0] * 12, 40, 0), (codes, a.balance("new"), a.balance() - before)
    return seen == expected, f"expected {expected}; saw {seen}"


run(case)
