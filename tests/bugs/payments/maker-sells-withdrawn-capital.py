"""After its operator withdraws its capital, a maker goes on selling it until the next repricing, out of customers' money.

The maker has 20,000 KES of its own, and a customer has 100,000 there. Its terms have the default times. The operator
withdraws the 20,000, and then a swap of 10,300 KES comes. The control waits 2 s between the two.
"""

import time
from decimal import Decimal

from frame import run
from operators import need
from shillings import corridor


def case(net, control):
    _, sender, maker, receiver = corridor(net, customers=100_000, own=20_000)
    books = lambda: next(row for row in maker.get("/v1/books") if row["method"] == "KES@york")
    time.sleep(2)
    published = lambda: maker.get("/v1/prices")["counters"]["published"]
    equity, seen = int(Decimal(books()["equity"])), published()
    need("a repricing", lambda: published() > seen)

    withdrawal = {"key": "dividend", "amount": str(equity)}
    need(
        "the withdrawal",
        lambda: maker.api("POST", "/v1/capital/KES@york/withdrawals", withdrawal)[1].get("state") == "paid",
    )
    time.sleep(2 if control else 0)
    paid = sender.pay(receiver.address, "80", timeout_s=2, minimum="1")
    time.sleep(2)
    unbacked = Decimal(books()["unbacked"])
    return (
        unbacked == 0,
        f"expected the swap refused and nothing unbacked; saw {paid}, and {unbacked} KES of the customer's unbacked",
    )


run(case)
