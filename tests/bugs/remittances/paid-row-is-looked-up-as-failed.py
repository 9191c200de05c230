"""A payroll's row fails, and `--retry-failed` then pays it. It is looked up by its documented key.

In the control the row is paid at its first try.
"""

from firm import open_account
from frame import run
from operators import Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    to, _ = open_account(b, "juma")
    file = f"key,to,amount,asset\n17,{to},120,USD\n".encode()
    if not control:
        b.must("account", "remove", "juma")
        need("the row to fail", lambda: a.pay_file(file, "--key", "may").code == 3, 0)
        b.must("account", "add", "juma", "USD", "--reopen")
    need("the row to be paid", lambda: a.pay_file(file, "--key", "may", "--retry-failed").code == 0, 0)
    said = a.run("payment", "may/17")
    line = said.out.splitlines()[0]
    return said.code == 0, f"expected exit 0, as Juma has {b.balance('juma')}; saw exit {said.code}: {line}"


run(case)
