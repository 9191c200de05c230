"""A new employee's key is a lookup that has failed, so the spreadsheet saves #N/A. It is mended, and the file run again.

In the control the cell is empty instead, which is refused.
"""

from frame import run
from operators import Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    need("a payment", lambda: a.pay(b.address, "1").complete, 60)
    to = b.open_account("bruno", "USD")
    codes = []
    for key in ("" if control else "#N/A", "emp-2"):
        file = f"key,to,amount,asset\nemp-1,{b.address},50,USD\n{key},{to},120,USD\n"
        codes.append(a.pay_file(file.encode(), "--key", "wages").code)
    return b.balance("bruno") == 120, f"expected a wage of 120; saw {b.balance('bruno')}, with the exits {codes}"


run(case)
