"""After a customer's token is replaced, `tallow payment KEY` and a repeated `tallow refund` exit 3, "no money moved", for money that has.

The same mistake gives `tallow pay --key` exit 4. --control keeps the token.
"""

from firm import CONTROL, must, open_account, pay, run
from outside import api_url


def case(net):
    a, b = net.line(2)
    shop, token = open_account(a, "shop", "100")
    receipt = pay(b, "main", "order", shop, "20", refundable=True)["id"]
    commands = {
        "pay": ("pay", b.address, "10", "USD", "--key", "rent"),
        "payment": ("payment", "rent"),
        "refund": ("refund", receipt),
    }
    codes = lambda: {
        name: net.run(*words, "--api", api_url(a), "--token", token, "--account", "shop").code
        for name, words in commands.items()
    }
    first = codes()
    if not CONTROL:
        must(a, "POST", "/v1/accounts/shop/token")
    again = codes()
    return (
        3 not in again.values(),
        "exit 0 or 4",
        f"first {first}, again {again}; the shop has {a.balance('shop')} of 120",
    )


run(case)
