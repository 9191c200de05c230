"""A refund or a screening return across a conversion fails with "State a minimum, and pay under a new key", and can take neither.

The payer's node trusts the one maker, as the guide to two currencies says, and the shop's node does not. The shop can pay by
stating a minimum, but its refund can never go. --control has the shop's node trust the maker.
"""

from firm import CONTROL, call, must, pay, run


def case(net):
    corridor = net.corridor("5000 USD", "5000 EUR", '{"USD": "1", "EUR": "1.25"}')
    payer, shop = corridor.sender, corridor.receiver
    if CONTROL:
        shop.put("/v1/trusted-makers", {"makers": [corridor.maker.get("/v1/status")["id"]]})
    sale = pay(payer, "main", "sale", shop.address, "50", refundable=True)
    by_hand = pay(shop, "main", "other", payer.address, "4", minimum="4.9")["state"]
    path = f"/v1/accounts/main/receipts/{sale['id']}/refund"
    refund = must(shop, "POST", path)
    if refund["state"] == "complete":
        return True, "a refund that can end", "complete"
    stated = call(shop, "POST", f"{path}?minimum=49")[1].get("state")
    advice = refund["failure"]["advice"]
    seen = f"{refund['state']} ({advice}); with a minimum {stated}; a payment with a minimum is {by_hand}"
    return stated == "complete" and "new key" not in advice, "a refund that can end, and advice that fits one", seen


run(case)
