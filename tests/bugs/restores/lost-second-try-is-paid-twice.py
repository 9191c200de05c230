"""A payroll's row fails, and its second try pays another node. A restore loses both, and the first file is run again.

With --released both tries go to one receiver on the previous release. In the control both go to one on this release.
"""

import sys

from frame import run
from operators import Network, Node, carries, need
from releases import on_previous, upgrade
from restores import back_up_once, restore_site


def payroll(to: Node) -> bytes:
    return f"key,to,amount\nbruno,{to.address},100 USD\n".encode()


def case(net: Network, control: bool) -> tuple[bool, str]:
    is_released = "--released" in sys.argv and not control
    with on_previous(net, not is_released):
        b, a, c = net.line(3)
    if is_released:
        upgrade(a)
        need("the upgrade", a.ready)
    second = b if control or is_released else c
    before = b.balance() + c.balance()
    back_up_once(a)
    b.stop()
    need("the link to close", lambda: not all(peer["up"] for peer in a.peers().values()), 60)
    a.pay_file(payroll(b), "--key", "may", "--timeout", "1")
    with on_previous(net, not is_released):
        b.start()
    need("a route", lambda: carries(a, b) and carries(a, c) and a.quote(b.address, "1"), 60)
    a.pay_file(payroll(second), "--key", "may", "--retry-failed")
    need("the second try", lambda: b.balance() + c.balance() == before + 100, 0)

    restore_site(a)
    a.must("token", "reset")
    need("a route", lambda: carries(a, b) and carries(a, c) and a.quote(b.address, "1"), 60)
    a.pay_file(payroll(b), "--key", "may", "--retry-failed")
    a.must("restore", "--finish")
    got = b.balance() + c.balance() - before
    return got == 100, f"expected a row of 100 to be paid once; {got} arrived"


run(case)
