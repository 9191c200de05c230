"""A row fails, and its second try pays another node. A restore loses both runs, which are first repeated after its finish.

With --late that is two days after, and with --released by the command of 7ee4699c. The control repeats them before.
"""

import sys

from firm import open_account
from frame import run
from operators import Clock, Network, carries, need
from releases import on_released
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    b, a, c = net.line(3)
    (old, _), (new, _) = open_account(b, "bruno"), open_account(c, "bruno")

    def both_runs() -> list[int]:
        files = [f"key,to,amount\nbruno,{to},100 USD\n".encode() for to in (old, new)]
        return [a.pay_file(file, "--key", "may", "--timeout", "3", "--retry-failed").code for file in files]

    back_up_once(a)
    b.stop()
    need("the link to go", lambda: not a.peers()[b.name]["up"])
    need("the second try", lambda: both_runs() == [3, 0], 0)
    b.start()
    restore_site(a)
    a.must("token", "reset")
    if not control:
        a.must("restore", "--finish")
    if "--late" in sys.argv:
        Clock(a).set_ahead(2 * 86_400)
        a.restart()
        need("both links", lambda: carries(a, b) and carries(a, c), 60)
    else:
        need("both routes", lambda: carries(a, b) and carries(a, c) and a.quote(old, "1") and a.quote(new, "1"), 60)
    is_released = "--released" in sys.argv and not control
    with on_released(net, not is_released):
        both_runs()
    got = b.balance("bruno") + c.balance("bruno")
    return got == 100, f"expected a row of 100 to be paid once; {got} arrived"


run(case)
