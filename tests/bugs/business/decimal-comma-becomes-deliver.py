"""In a file with commas, the amount 120,50 before an empty `deliver` column is read as "deliver 50", and the run exits 0.

The same amount before a `memo` column is refused. --control writes 120.50.
"""

from decimal import Decimal

from firm import CONTROL, run


def case(net):
    a, b = net.line(2)
    before, amount = b.balance(), "120.50" if CONTROL else "120,50"
    output = a.pay_file(f"key,to,asset,amount,deliver\nwage-ann,{b.address},USD,{amount}\n".encode())
    got = b.balance() - before
    return got in (0, Decimal("120.50")), "120.50 to arrive, or a refusal", f"{got:.2f} arrived, exit {output.code}"


run(case)
