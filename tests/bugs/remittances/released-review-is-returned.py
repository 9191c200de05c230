"""One person releases a review at a screened account that pays out. Another, who saw it as held, then returns it.

In the control the account does not pay out.
"""

from firm import open_account, pay
from frame import run
from operators import Network, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    open_account(a, "amina", "100")
    to, _ = open_account(b, "bureau")
    b.must("account", "screen", "bureau")
    if not control:
        b.must("account", "pays-out", "bureau")
    id = pay(a, "amina", "k", to, "100", mode="atomic", payee={"name": "Bruno"})["id"]
    b.must("review", "release", id, "--account", "bureau")
    second = b.run("review", "return", id, "--account", "bureau")
    is_back = within(3, lambda: a.balance("amina") > 0)
    return not is_back, f"expected exit 3; saw exit {second.code}, and {a.balance('amina')} back at the sender"


run(case)
