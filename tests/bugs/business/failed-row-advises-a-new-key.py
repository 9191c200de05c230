"""`pay --file` tells the user of a failed row to pay "under a new key". A new --key pays every row of the file again.

--control has no row that fails.
"""

from firm import CONTROL, run


def case(net):
    a, b = net.line(2)
    before, large = b.balance(), 80 if CONTROL else 800
    file = f"to,amount,asset\n{b.address},100,USD\n{b.address},{large},USD\n".encode()
    first = a.pay_file(file, "--key", "may")
    advice = [line[line.index("Failed") :] for line in first.out.splitlines() if "new key" in line]
    if advice:
        a.pay_file(file, "--key", "may-2", "--auto")
    got = b.balance() - before
    return got <= 100 + large, f"advice that pays at most {100 + large}", f"{advice}; following it, {got:.2f} arrived"


run(case)
