"""A review's return to another address was approved, and failed. Later a clerk asks for a plain return with --min.

In the control no other address was ever named.
"""

from firm import open_account, pay
from frame import run
from operators import Network, need
from staffed import staff


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    payer, _ = open_account(a, "amina", "100")
    shop, _ = open_account(b, "shop")
    b.must("account", "screen", "shop")
    id = pay(a, "amina", "k", shop, "100", refundable=True)["id"]
    tom, ann = staff(b, "--move", "10 USD")
    back = ("review", "return", id, "--account", "shop")
    if not control:
        ann.expect(0, "approve", tom.ask(*back, "--to", payer + "2"))
        need("its failure", lambda: b.get(f"/v1/accounts/_node/payments/return:shop:{id}:1")["state"] == "failed")
    open_account(a, "amina2")
    approval = tom.ask(*back, "--min", "99")
    summary = b.get(f"/v1/approvals/{approval}")["summary"]
    ann.expect(0, "approve", approval)
    need("the return", lambda: b.get(f"/v1/accounts/shop/reviews/{id}")["state"] == "returned")
    is_true = "back to its payer" not in summary or a.balance("amina") == 100
    return is_true, f"approved {summary!r}; the payer has {a.balance('amina')}, and amina2 {a.balance('amina2')}"


run(case)
