"""A row to a closed account of the payer's own node fails, and its second try pays another node. The account is opened
again. A restore loses all that, and both runs are first repeated after its finish.

The control repeats them before.
"""

from firm import open_account
from frame import run
from operators import Network, carries, need
from restores import back_up_once, has_hub, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    here, there = (open_account(node, "bruno")[0] for node in (a, b))

    def both_runs() -> list[int]:
        files = [f"key,to,amount\nbruno,{to},100 USD\n".encode() for to in (here, there)]
        return [a.pay_file(it, "--key=may", "--account=main", "--retry-failed").code for it in files]

    need("a route", lambda: a.quote(there, "1"), 60)
    back_up_once(a)
    a.must("account", "remove", "bruno")
    need("the second try", lambda: both_runs() == [3, 0], 0)
    a.must("account", "add", "bruno", "USD", "--reopen")
    restore_site(a)
    a.must("token", "reset")
    need("the route", lambda: has_hub(a) and carries(a, b) and a.quote(there, "1"), 60)
    if not control:
        a.must("restore", "--finish")
    codes = both_runs()
    got = a.balance("bruno") + b.balance("bruno")
    return got == 100, f"expected a row of 100 to be paid once; {got} arrived, after the exits {codes}"


run(case)
