"""A payroll's row fails at a closed account, is corrected to another account at that node, and is paid.

A restore loses both runs, and they are repeated in their order. In the control only the second is repeated.
"""

from firm import open_account
from frame import run
from operators import Network, carries, need
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    (closed, _), (right, _) = open_account(b, "old"), open_account(b, "bruno")
    b.must("account", "remove", "old")

    def pay(to: str, *options: str) -> int:
        file = f"key,to,amount\ncarol,{b.address},50 USD\nbruno,{to},100 USD\n"
        return a.pay_file(file.encode(), "--key", "wages", *options).code

    back_up_once(a)
    need("both runs", lambda: (pay(closed), pay(right, "--retry-failed")) == (5, 0), 0)
    restore_site(a)
    a.must("token", "reset")
    need("a route", lambda: carries(a, b) and a.quote(right, "1"), 60)
    codes = [None if control else pay(closed), pay(right, "--retry-failed")]
    return b.balance("bruno") == 100, f"expected a wage of 100; saw {b.balance('bruno')}, with the exits {codes}"


run(case)
