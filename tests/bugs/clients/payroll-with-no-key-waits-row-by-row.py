"""A payroll with a `key` column is run with no `--key`, and waits for approval.

In the control it has a `--key`. That and its rows' keys have slashes.
"""

from frame import run
from operators import Network, need
from staffed import staff, waiting


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    staff(a)
    options = ("--key", "wages/may") if control else ()
    file = f"key,to,amount,asset\nnorth/ann,{b.address},10,USD\nsouth/bob,{b.address},11,USD\n".encode()
    need("the rows to wait", lambda: a.pay_file(file, *options).code == 7, 0)
    listed = [it["summary"] for it in waiting(a)]
    return len(listed) == 1, f"expected one request; saw {listed}"


run(case)
