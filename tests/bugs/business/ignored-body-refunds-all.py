"""Routes that take no body ignore one, so a refund "of 5" refunds all 60, and a return "to" an address goes to the payer.

--control puts the same fields in the query, where `amount` gets 400 and `to` is honoured.
"""

from firm import CONTROL, call, must, open_account, pay, run


def case(net):
    node = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    (shop, _), (suspense, _) = open_account(node, "shop"), open_account(node, "suspense")

    def ask(path, field, value):
        return (call(node, "POST", f"{path}?{field}={value}") if CONTROL else call(node, "POST", path, {field: value}))[
            0
        ]

    sale = pay(node, "main", "sale", shop, "60", refundable=True)["id"]
    refund = ask(f"/v1/accounts/shop/receipts/{sale}/refund", "amount", "5")
    must(node, "PUT", "/v1/accounts/shop/screening", {"screened": True})
    held = pay(node, "main", "suspect", shop, "45", refundable=True)["id"]
    before = node.balance()
    sent_back = ask(f"/v1/accounts/shop/reviews/{held}/return", "to", suspense)
    refunded, to_payer = 60 - node.balance("shop"), node.balance() - before
    seen = f"the refund of 5 got {refund} and paid {refunded}; the return got {sent_back} and paid the payer {to_payer}"
    return refunded == 0 and to_payer == 0, "400 for a field that is not understood", seen


run(case)
