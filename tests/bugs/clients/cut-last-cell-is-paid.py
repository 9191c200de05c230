"""A file is cut inside its last cell, the key. It is paid, and then the whole file is paid under the same --key.

In the control the first file is whole too.
"""

from frame import run
from operators import Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    need("a payment", lambda: a.pay(b.address, "1").complete, 60)
    to = b.open_account("bruno", "USD")
    file = f"to,amount,asset,key\n{b.address},50,USD,emp-116\n{to},120,USD,emp-117\n".encode()
    codes = [a.pay_file(it, "--key", "wages").code for it in (file if control else file[:-2], file)]
    return b.balance("bruno") == 120, f"expected a wage of 120; saw {b.balance('bruno')}, with the exits {codes}"


run(case)
