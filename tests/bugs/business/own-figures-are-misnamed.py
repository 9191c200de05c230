"""A node with one peer shows a surplus as forwarding fees, and `_node`'s statement closes at zero beside its equity.

With --control the payment is of no exact amount, and the statement is a customer's.
"""

from decimal import Decimal

from firm import CONTROL, pay, run
from operators import Network


def case(net: Network) -> tuple[bool, str, str]:
    way = net.corridor("500 USD", "50000 KES", '{"KES": "0.008"}')
    terms = {} if CONTROL else {"deliver": "1000.01"}
    pay(way.sender, "main", "k", way.receiver.address, "10", **terms)
    [income] = way.receiver.get("/v1/income")["methods"] or [
        {"forwarding_fees": "0", "surplus": "0", "net_income": "0"}
    ]
    fees, surplus = Decimal(income["forwarding_fees"]), Decimal(income.get("surplus", 0))
    statement = way.maker.run("statement", "-a", "main" if CONTROL else "_node")
    is_named = fees == 0 and surplus == Decimal(income["net_income"]) and (CONTROL or surplus > 0)
    held = is_named and statement.code == (0 if CONTROL else 3)
    return held, "a surplus, no fees, and no statement of zero", f"{income}; {statement.last_line}"


run(case)
