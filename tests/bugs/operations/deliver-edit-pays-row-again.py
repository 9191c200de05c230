"""A paid row is paid again when only its `deliver` cell is edited, though its receiver and amount are the same.

The file has no `key` column, so by the guide "a row is known by its receiver and amount". Between two runs under one
--key, one row's `minimum` moves to `deliver`, and another's `deliver` is lowered. With --control only `minimum` changes.
"""

from firm import CONTROL, run


def case(net):
    a, b = net.line(2)
    amina, juma = b.open_account("amina", "USD"), b.open_account("juma", "USD")

    def pay(first, second):
        text = f"to,amount,asset,minimum,deliver\n{amina},60.00,USD,{first}\n{juma},60.00,USD,{second}\n"
        done = a.pay_file(text.encode(), "--key", "may")
        print(done.out, done.err, f"exit {done.code}")
        return b.balance("amina"), b.balance("juma")

    once = pay("50.00,", ",50.25")
    twice = pay("49.00,", ",50.25") if CONTROL else pay(",50.00", ",50.00")
    return twice == once, f"{once[0]} and {once[1]} after both runs", f"{twice[0]} and {twice[1]}"


run(case)
