"""A clerk has taken a remittance from the same node, and the backup has that. During the restore the bureau tries to return
it as taken, and gets 429. The payee then turns up, and the clerk repeats its `take`.

If that succeeds, the finish must not send the money back. In the control nobody tries the return.
"""

import time

from frame import run
from operators import Network, carries, need
from releases import open_bureau
from restores import restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    bureau = open_bureau(a)
    a.open_account("amina", "USD")
    a.must("deposit", "20", "USD", "-a", "amina")
    a.must("backup", "set", net.folder / "store")
    pay = ("pay", bureau, "20", "USD", "--atomic", "--payee-name", "Bruno", "--key", "k", "-a", "amina", "--json")
    id = a.must(*pay).json()["id"]
    take = ("remittance", "take", id, "-a", "bureau", "--key", "till")
    a.must(*take)
    restore_site(a)
    a.must("token", "reset")
    need("the link", lambda: carries(a, b), 60)
    back = None if control else a.run("remittance", "return", id, "-a", "bureau", "--reason", "no show", "--taken")
    took = a.run(*take)
    a.must("restore", "--finish")
    time.sleep(8)
    paid = a.run("remittance", "paid-out", id, "-a", "bureau", "--reference", "cash")
    return took.code != 0 or a.balance("amina") == 0, (
        f"expected a take that succeeds to keep the money; the return exits {back and (back.code, back.last_line)}, the take "
        f"after it {took.code} ({took.out.strip()[-200:]!r}), paid-out {paid.code} ({paid.last_line}); the bureau has "
        f"{a.balance('bureau')}, and amina {a.balance('amina')}"
    )


run(case)
