"""A refund of 3,000 falls short at its payer's ceiling, and is run again as its advice says.

In the control the ceiling is lifted before the second run.
"""

from firm import open_account
from frame import run
from operators import Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    open_account(a, "amina", "3000", ceiling="3000")
    paid = a.must("pay", b.address, "3000", "USD", "--auto", "--refundable", "--account", "amina", "--json").json()
    a.must("deposit", "1000", "USD", "--account", "amina")
    need("a part of the refund", lambda: b.run("refund", paid["id"]).code == 5, 0)
    # Under its balance, so that no last crumb fits.
    open_account(a, "amina", ceiling="9000" if control else "2000")
    again = b.run("refund", paid["id"])
    said = again.out.partition(" (key")[0]
    return (
        again.code in (0, 5),
        f"expected exit 0 or 5, as {a.balance('amina') - 1000:.2f} is refunded; saw exit {again.code}: {said}",
    )


run(case)
