"""A customer with 100 takes a firm quote and pays it, both in the lost window. Both are repeated, in order and unchanged.

The quote's key now gives a new id, which reserves the 100. The payment names the first id, and is refused with exit 3,
"no money moved", though it has arrived. The customer keeps the 100. In the control the backup has the quote.
"""

import time

from frame import run
from operators import Network, carries, need
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    net.main_hub.must("ledger", "deposit", a.invite, "2000", "USD")
    need("a budget", lambda: a.run("budget", "set", "1000", "USD").code == 0)
    a.open_account("amina", "USD")
    a.must("deposit", "100", "USD", "-a", "amina")
    quote = ("quote", b.address, "100", "USD", "--firm", "--key", "q", "-a", "amina", "--json")
    if control:
        a.must(*quote)
    back_up_once(a)
    first = a.must(*quote).json()["id"]
    pay = ("pay", b.address, "100", "USD", "--quote", first, "--key", "k", "-a", "amina")
    a.must(*pay)
    restore_site(a)
    a.must("token", "reset")
    need("a quote", lambda: carries(a, b) and a.quote(b.address, "1"), 60)
    time.sleep(2)
    second, again = a.must(*quote).json()["id"], a.run(*pay)
    return (again.code, a.balance("amina")) == (0, 0), (
        f"expected the repeat to complete, and amina to have 0; the quote's id is the same: {first == second}, the repeat "
        f"exits {again.code} ({again.last_line}), amina has {a.balance('amina')}, and b has gained {b.balance() - 10000}"
    )


run(case)
