"""The new program is installed, and the node still runs the previous release. A failed row is paid another way and cancelled.
The node is then upgraded, and the file is run with `--retry-failed`. In the control the node is new from the start.
"""

from frame import run
from operators import Network, need
from releases import on_previous, upgrade


def case(net: Network, control: bool) -> tuple[bool, str]:
    with on_previous(net, control):
        a, b = net.line(2)
        juma = b.open_account("juma", "USD")
        b.must("account", "remove", "juma")
    file = f"key,to,amount,asset\na,{juma},100,USD\n".encode()
    need("the row to fail", lambda: a.pay_file(file, "--key", "may").code == 3, 0)
    said = a.run("payment", "may/a", "--cancel")
    upgrade(a)
    need("a route", lambda: a.quote(b.address, "1"))
    b.must("account", "add", "juma", "USD", "--reopen")
    again, paid = a.pay_file(file, "--key", "may", "--retry-failed"), b.balance("juma")
    return said.code != 0 or paid == 0, (
        f"expected nothing paid after exit {said.code}, {said.last_line!r}; saw {paid} paid, with exit {again.code}"
    )


run(case)
