"""A payroll's row fails, and its second try is pending while the receiver is down. It is cancelled by the row's key.

In the control the pending try is the row's first.
"""

import threading

from firm import open_account
from frame import run
from operators import Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    to, _ = open_account(b, "juma")
    file = f"key,to,amount,asset\n17,{to},120,USD\n".encode()
    b.stop()
    need("the link to go", lambda: not a.peers()["b"]["up"])
    if not control:
        need("the row to fail", lambda: a.pay_file(file, "--key", "may", "--timeout", "1").code == 3, 0)
    paying = threading.Thread(target=a.pay_file, args=(file, "--key", "may", "--retry-failed"))
    paying.start()
    need("a pending try", lambda: a.get("/v1/accounts/main/payments")["payments"])
    said = a.run("payment", "may/17", "--cancel")
    b.start()
    paying.join()
    got = b.balance("juma")
    return said.code != 0 or got == 0, f"expected 0 to arrive after exit {said.code}, {said.last_line!r}; saw {got}"


run(case)
