"""A row went to a wrong wallet, is cancelled and comes back. Its wallet is corrected, and the file is run as advised.

In the control the bureau returns the row.
"""

import re

from firm import open_account
from frame import run
from operators import Network, need
from releases import open_bureau


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    open_account(a, "firm", "500")
    to = open_bureau(b)

    def pay(wallet: str, *more: str):
        rows = f"key,to,amount,asset,payee_name,payee_account\nbruno,{to},100,USD,Bruno,{wallet}\n"
        return a.pay_file(rows.encode(), "--key", "wages", "--account", "firm", "--atomic", *more)

    need("the row", lambda: pay("wrong").code == 0, 0)
    if control:
        id = a.get("/v1/accounts/firm/payments/wages%2Fbruno")["id"]
        b.must("remittance", "return", id, "--account", "bureau", "--reason", "no such wallet")
    else:
        a.must("payment", "wages/bruno", "--account", "firm", "--cancel")
    need("the money", lambda: a.balance("firm") == 500, 60)
    advised = "run the same command with --retry-failed" in pay("wrong").out
    to_pay = float(re.search(r"to pay\s+(\S+)", pay("right", "--retry-failed", "--dry-run").out)[1])
    real = pay("right", "--retry-failed")
    print(real.out, real.err)
    paid = 500 - a.balance("firm")
    return paid == to_pay, f"expected the dry run's {to_pay} (advised: {advised}); saw {paid} paid, exit {real.code}"


run(case)
