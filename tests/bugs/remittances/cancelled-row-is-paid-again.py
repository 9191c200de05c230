"""A payroll's row arrives and is cancelled by its payer. Another row has failed, and is mended with --retry-failed.

The control cancels nothing. With --released all runs on 7ee4699c.
"""

import sys

from firm import open_account
from frame import run
from operators import Network, need
from releases import RELEASED, open_bureau


def case(net: Network, control: bool) -> tuple[bool, str]:
    if "--released" in sys.argv:
        net.binary = RELEASED
    a, b = net.line(2)
    open_account(a, "firm", "500")
    to = open_bureau(b)

    def pay(carlas: str, *more: str):
        rows = f"key,to,amount,asset,payee_name\nbruno,{to},100,USD,Bruno\ncarla,{carlas},30,USD,Carla\n"
        return a.pay_file(rows.encode(), "--key", "wages", "--account", "firm", "--atomic", *more)

    pay(to + "x")
    row = "/v1/accounts/firm/payments/wages%2Fbruno"
    need("Bruno's row", lambda: a.get(row)["state"] == "complete")
    if not control:
        need("the cancellation", lambda: a.run("payment", "wages/bruno", "--account", "firm", "--cancel").code == 0)
        need("the money", lambda: a.balance("firm") == 500, 60)
    before = a.balance("firm")
    again = pay(to, "--retry-failed")
    print(again.out, again.err)
    paid = before - a.balance("firm")
    waiting = [it["payee"]["name"] for it in b.get("/v1/accounts/bureau/remittances")["reviews"]]
    return paid == 30, f"expected only Carla's 30 to be paid; saw exit {again.code}, {paid} paid, and {waiting} waiting"


run(case)
