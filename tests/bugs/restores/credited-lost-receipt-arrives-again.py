"""A payer's node and a payee's node lose one site, and with it a payment of 100. Each operator follows the guide.

The payee's credits the receipt with `--lost ID`, and the payer's repeats the payment. In the control the repeat comes first.
With `--one-node`, payer and payee are accounts of one node, so one restore is enough.
"""

import sys

from firm import CONTROL, open_account, pay, run
from operators import Network, carries, need
from restores import back_up_once, restore_site


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    shop, _ = open_account(b, "shop")
    payer = b if "--one-node" in sys.argv else a
    lost = dict.fromkeys([b, payer])
    for node in lost:
        back_up_once(node)
    first = pay(payer, "main", "rent", shop, "100")
    payer.stop()
    for node in lost:
        restore_site(node)
        node.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a), 60)
    if CONTROL:
        pay(payer, "main", "rent", shop, "100")
    credit = b.run("deposit", "100", "USD", "--account", "shop", "--key", "lost-1", "--lost", first["id"])
    again = pay(payer, "main", "rent", shop, "100")
    b.run("review", "release", first["id"], "--account", "shop")
    return (
        b.balance("shop") == 100,
        "the shop to have 100 for the one payment",
        (
            f"the credit exit {credit.code}, the repeat {again['state']} with the same id: {again['id'] == first['id']}; "
            f"the shop has {b.balance('shop')}, and the payer paid {10000 - payer.balance()}"
        ),
    )


run(case)
