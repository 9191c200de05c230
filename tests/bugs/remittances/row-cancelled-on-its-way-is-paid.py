"""A payroll's row is cancelled while it is pending. Another row has failed, and is mended with --retry-failed.

In the control the row is cancelled a little later, once it has arrived.
"""

import threading

from firm import open_account
from frame import run
from operators import Network, need
from releases import open_bureau


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    open_account(a, "firm", "500")
    to = open_bureau(b)

    def pay(carlas: str, *more: str):
        rows = f"key,to,amount,asset,payee_name\nbruno,{to},100,USD,Bruno\ncarla,{carlas},30,USD,Carla\n"
        return a.pay_file(rows.encode(), "--key", "wages", "--account", "firm", "--atomic", *more)

    def cancel() -> None:
        need("the cancellation", lambda: a.run("payment", "wages/bruno", "--account", "firm", "--cancel").code == 0)

    b.stop()
    need("the link to go", lambda: not a.peers()["b"]["up"])
    first = threading.Thread(target=pay, args=(to + "x",))
    first.start()
    if not control:
        cancel()
    b.start()
    first.join()
    if control:
        cancel()
    need("the money", lambda: a.balance("firm") == 500, 60)
    again = pay(to, "--retry-failed")
    paid = 500 - a.balance("firm")
    waiting = [it["payee"]["name"] for it in b.get("/v1/accounts/bureau/remittances")["reviews"]]
    return paid == 30, f"expected only Carla's 30 to be paid; saw exit {again.code}, {paid} paid, and {waiting} waiting"


run(case)
