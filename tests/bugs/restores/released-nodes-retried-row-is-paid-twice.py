"""A node on 7ee4699c pays a row at its second try, and is lost. It is restored with this release, and the file is repeated.

The receiver runs the previous release. In the control both run this one.
"""

import signal

from frame import run
from operators import Network, carries, need
from programs import FOURTH_RELEASE, PREVIOUS_RELEASE
from restores import back_up_once, restore_site

RELEASED = FOURTH_RELEASE


def case(net: Network, control: bool) -> tuple[bool, str]:
    newest = net.binary
    net.binary = first = newest if control else RELEASED
    a, b = net.line(2)
    before, file = b.balance(), f"key,to,amount\nbruno,{b.address},100 USD\n".encode()
    back_up_once(a)
    b.stop(signal.SIGTERM)
    need("the link to close", lambda: not a.peers()["b"]["up"], 60)
    a.pay_file(file, "--key", "may", "--timeout", "1")
    net.binary = newest if control else PREVIOUS_RELEASE
    b.start()
    net.binary = first
    need("a route", lambda: carries(a, b) and a.quote(b.address, "1"), 60)
    need("the row", lambda: a.pay_file(file, "--key", "may", "--retry-failed").code == 0, 0)

    net.binary = newest
    net.upgrade_others(a)
    restore_site(a)
    a.must("token", "reset")
    need("a route", lambda: carries(a, b) and a.quote(b.address, "1"), 60)
    again = a.pay_file(file, "--key", "may", "--retry-failed")
    got = b.balance() - before
    return got == 100, f"expected a row of 100 to be paid once; saw exit {again.code}, and {got} arrive"


run(case)
