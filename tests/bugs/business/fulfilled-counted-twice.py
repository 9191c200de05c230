"""Payments get 422 `insufficient_balance` from an account that holds exactly their total.

First a payroll of 10 rows of 100 USD to a customer of the same node. Then, 40 times, 8 clients each send five payments
of 1 USD to another node, from an account with 40 USD. --control puts twice the total in each account.
"""

import json
from concurrent.futures import ThreadPoolExecutor

from firm import CONTROL, call, open_account, run

TIMES = 2 if CONTROL else 1


def case(net):
    a, b = net.line(2)
    open_account(a, "payroll", str(1000 * TIMES))
    file = "key,to,amount,asset\n" + "".join(f"{row},{a.address},100,USD\n" for row in range(10))
    output = a.pay_file(file.encode(), "--account", "payroll", "--json")
    errors = [outcome["error"] for outcome in json.loads(output.out) if "error" in outcome]
    seen = f"the payroll exit with {output.code}, {len(errors)} of 10 rows refused {errors[:1]}, {a.balance('payroll')} USD left"

    refused = 0
    with ThreadPoolExecutor(8) as clients:
        for number in range(40):
            _, token = open_account(a, f"c{number}", str(40 * TIMES))
            path, orders = (
                f"/v1/accounts/c{number}/payments",
                [{"key": f"k{n}", "to": b.address, "amount": "1"} for n in range(40)],
            )
            refused += 422 in list(clients.map(lambda order: call(a, "POST", path, order, token)[0], orders))
    return (
        not errors and not refused,
        "no refusal",
        f"{seen}; and a 422 in {refused} of 40 accounts that paid another node",
    )


run(case)
