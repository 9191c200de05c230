"""The node's own account `_node` now takes payments, payouts, credits and invoices from the API.

A return fails, so its 60 USD wait in `_node`. A payment from `_node` spends them, and the review can never be returned.
--control leaves that payment out.
"""

from firm import CONTROL, call, must, open_account, pay, run


def case(net):
    a, b = net.line(2)
    amina, _ = open_account(a, "amina")
    _, _ = open_account(b, "payer", "60")
    must(a, "PUT", "/v1/accounts/amina/screening", {"screened": True})
    review = "/v1/accounts/amina/reviews/" + pay(b, "payer", "gift", amina, "60", refundable=True)["id"]
    must(b, "DELETE", "/v1/accounts/payer")
    first = must(a, "POST", f"{review}/return")
    spent = None
    if not CONTROL:
        spent = call(a, "POST", "/v1/accounts/_node/payments", {"key": "k", "to": a.address, "amount": "60"})[0]
    status, answer = call(a, "POST", f"{review}/return?to={b.address}")
    seen = f"first return {first['payment']['state']}, payment from _node {spent}, next return {status} {answer.get('error') or answer['state']}"
    return (
        status == 200 and answer["state"] == "returned",
        "404 for a payment from _node, and the review returned",
        seen,
    )


run(case)
