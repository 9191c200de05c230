"""A row is returned, and paid by --retry-failed, in a restore's lost window. The operator then follows the guide.

In the control the backup has the return, and lacks only the second try.
"""

from firm import must, open_account
from frame import run
from operators import Network, carries, need
from releases import open_bureau
from restores import back_up_once, restore_site

ROW = "/v1/accounts/firm/payments/wages%2Fbruno"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    open_account(a, "firm", "500")
    to = open_bureau(b)

    def pay(wallet: str, *more: str):
        rows = f"key,to,amount,asset,payee_name,payee_account\nbruno,{to},100,USD,Bruno,{wallet}\n"
        return a.pay_file(rows.encode(), "--key", "wages", "--account", "firm", "--atomic", *more)

    need("the row", lambda: pay("0700000002").code == 0)
    if not control:
        back_up_once(a)
    must(b, "POST", f"/v1/accounts/bureau/remittances/{a.get(ROW)['id']}/returned", {"reason": "no such wallet"})
    need("the return", lambda: a.balance("firm") == 500, 60)
    if control:
        back_up_once(a)
    need("the second try", lambda: pay("0700000001", "--retry-failed").code == 0 and a.balance("firm") == 400)

    restore_site(a)
    a.must("token", "reset")
    need("the link", lambda: carries(a, b), 60)
    print(pay("0700000001", "--retry-failed").out)
    a.must("restore", "--finish")
    if not control:
        need("the lost return to be listed", lambda: a.get("/v1/returns")["payments"], 90)
        print(pay("0700000001", "--retry-failed").out, a.run("payment", "wages/bruno", "--account", "firm").last_line)
        a.must("deposit", "100", "USD", "--account", "firm", "--key", "lost return")
        print(a.run("payment", "wages/bruno", "--account", "firm", "--accept", "0").code)
    last = pay("0700000001", "--retry-failed")
    waiting = len(b.get("/v1/accounts/bureau/remittances")["reviews"])
    return (last.code, a.balance("firm"), waiting) == (0, 400, 1), (
        f"expected the repeat to find the row paid, and 400 left; saw exit {last.code}, {a.balance('firm')} left, "
        f"{waiting} waiting at the bureau, and {last.out!r}"
    )


run(case)
