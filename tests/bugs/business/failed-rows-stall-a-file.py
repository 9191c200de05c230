"""A file with over 4,096 rows that fail crawls at a row a second, so its good rows wait and rows never sent say Unknown.

4,500 rows name an account that is missing, and 100 good ones follow. With --control 4,000 do.
"""

import time
from collections import Counter

from firm import CONTROL, run


def case(net):
    a, b = net.line(2, money="100000 USD", hold="10000 USD")
    payees = [b.address.replace("main", "gone")] * (4000 if CONTROL else 4500) + [b.address] * 100
    rows = "key,to,amount,asset\n" + "".join(f"w{n},{to},1,USD\n" for n, to in enumerate(payees))
    began = time.monotonic()
    paid = a.pay_file(rows.encode(), "--key", "may", "--timeout", "5")
    took, states = time.monotonic() - began, Counter(line.split()[1] for line in paid.out.splitlines()[1:])
    return (
        took < 30 and not states["Unknown"],
        "an answer for each row within seconds",
        f"{dict(states)} after {took:.0f} s, exit {paid.code}",
    )


run(case)
