"""A refund that found its route too dear is asked for again, as the guide says, and accepts a fee of 9% unasked.

--control asks only once.
"""

from firm import CONTROL, must, open_account, pay, run
from operators import Network, link, need


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    a, b, c = (net.node(name, hub, "10000 USD") for name in "abc")
    b.put("/v1/fee", {"fee_ppm": 90000})
    b.restart()
    link(a, b, "1000 USD")
    link(b, c, "1000 USD")
    need("routes", lambda: a.quote(c.address, "1") and c.quote(a.address, "1"))
    shop, _ = open_account(c, "shop")
    sale = pay(a, "main", "sale", shop, "50", minimum="45", refundable=True)
    need("the payment", lambda: sale["state"] == "complete", 0)
    tries = [must(c, "POST", f"/v1/accounts/shop/receipts/{sale['id']}/refund") for _ in range(1 if CONTROL else 2)]
    if tries[-1]["state"] != "failed":
        return False, "a failure, with nothing sent", f"{tries[-1]['delivered']} of {tries[-1]['sent']} arrived"
    stated = c.run("refund", sale["id"], "--account", "shop", *([] if CONTROL else ["--min", "41"]))
    return CONTROL or stated.code == 0, "a refund once a minimum is stated", f"exit {stated.code} {stated.err.strip()}"


run(case)
