"""A maker sells money that its operator has just withdrawn, so its customers' balances are no longer backed.

The operator withdraws all of the maker's KES equity, which the node allows. A customer then swaps 5,000 USD into KES.
--control waits for the next repricing before the swap.
"""

import time
from decimal import Decimal

from firm import CONTROL, call, must, run
from operators import need


def case(net):
    maker = net.corridor("1000 USD", "130000 KES", '{"KES": "0.0077"}').maker

    def sheet():
        return next(row for row in maker.get("/v1/books") if row["method"] == "KES@york")

    def repriced():
        return maker.get("/v1/prices")["snapshots"][0]["sequence"]

    equity = sheet()["equity"]
    last = repriced()
    need("a repricing", lambda: repriced() != last)
    withdrawal = {"key": "dividend", "amount": equity}
    need(
        "the withdrawal", lambda: must(maker, "POST", "/v1/capital/KES@york/withdrawals", withdrawal)["state"] == "paid"
    )
    time.sleep(2 if CONTROL else 0)
    order = {"key": "k", "from": "USD@york", "to": "KES@york", "amount": "5000", "minimum": "600000", "timeout_s": 2}
    swap = call(maker, "POST", "/v1/accounts/main/payments", order)[1]
    need("the books", lambda: sheet()["reconciled"])
    seen = f"{equity} KES withdrawn and paid, then the swap {swap['state']} for {swap['delivered']} KES, and unbacked = {sheet()['unbacked']}"
    return Decimal(sheet()["unbacked"]) == 0, "nothing unbacked", seen


run(case)
