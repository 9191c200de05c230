"""A row fails since its payee's node is gone for good, and its second try pays another node. A restore loses both.

Both runs are repeated, as the guide says. The control leaves out the failed one, as the guide used to say.
"""

from firm import open_account
from frame import run
from operators import Network, carries, need
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    b, a, c = net.line(3)
    open_account(a, "firm", "500")

    def pay(to: str, *more: str):
        return a.pay_file(
            f"key,to,amount\nbruno,{to},100 USD\n".encode(),
            "--key",
            "may",
            "--account",
            "firm",
            "--timeout",
            "2",
            *more,
        )

    back_up_once(a)
    b.stop()
    need("the link to go", lambda: not a.peers()[b.name]["up"])
    need("both runs", lambda: (pay(b.address).code, pay(c.address, "--retry-failed").code) == (3, 0), 0)
    restore_site(a)
    a.must("token", "reset")
    need("a route", lambda: carries(a, c) and a.quote(c.address, "1"), 60)
    said = [] if control else [pay(b.address)]
    said.append(pay(c.address, "--retry-failed"))
    a.must("restore", "--finish")
    said.append(pay(c.address, "--retry-failed"))
    return (
        said[-1].code == 0,
        f"expected the paid try to be booked; saw the exits {[it.code for it in said]}, and {500 - a.balance('firm')} charged",
    )


run(case)
