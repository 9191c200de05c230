"""A balance grows past 2^100 billionths, and `tallow books` and `tallow balance` then fail.

An account is credited with the largest balance, and then receives a payment of 1 USD. The control credits 10 USD less.
"""

from decimal import Decimal, getcontext

from frame import run

getcontext().prec = 40
LARGEST = Decimal(2**100) / 10**9


def case(net, control):
    a, b = net.line(2)
    to = b.open_account("rich", "USD")
    b.must("deposit", f"{LARGEST - (10 if control else 0):f}", "USD", "--account", "rich", "--key", "cash")
    paid = a.pay(to, "1", timeout_s=2)
    shown = b.run("balance", "--account", "rich")
    return (
        b.balance("rich") <= LARGEST,
        f"expected at most {LARGEST}; saw {b.balance('rich')} ({paid.state}), and `tallow balance` exits {shown.code}",
    )


run(case)
