"""A row of 80 fails, is corrected to 120, and is paid. A restore loses both runs, and they are repeated in their order.

In the control only the second is repeated.
"""

from firm import open_account
from frame import run
from operators import Network, carries, need
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    open_account(a, "firm", "1000")

    def pay(wage: int, *options: str) -> int:
        file = f"key,to,amount,asset,minimum\ncarol,{b.address},50.00,USD,\nbruno,{b.address},{wage}.00,USD,110.00\n"
        return a.pay_file(file.encode(), "--key", "wages", "--account", "firm", *options).code

    back_up_once(a)
    need("both runs", lambda: (pay(80), pay(120, "--retry-failed")) == (5, 0), 0)
    restore_site(a)
    a.must("token", "reset")
    need("a route", lambda: carries(a, b) and a.quote(b.address, "1"), 60)
    codes = [None if control else pay(80), pay(120, "--retry-failed")]
    paid = a.get("/v1/accounts/firm/payments?key=wages/bruno%20(try%202)")
    return (a.balance("firm"), codes[1]) == (830, 0), (
        f"expected the firm to have 830, and exit 0; saw {a.balance('firm')}, the exits {codes}, "
        f"and the row {paid['state']} with sent {paid['sent']} and delivered {paid['delivered']}"
    )


run(case)
