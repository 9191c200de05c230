"""A customer's payout bounces while her account is closed. `review return` then gives her money to the other node's operator.

b is down as amina's payout to a misspelt name is paid, and her emptied account is closed. b starts and sends it back, so it is
held as a review. `release` is refused, and the operator takes the other choice. --control reopens the account and releases it.
"""

import time
from decimal import Decimal

from firm import CONTROL, must, open_account, run
from operators import Network, Node, need


def equity(node: Node) -> Decimal:
    return Decimal(must(node, "GET", "/v1/books")[0]["equity"])


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "1000 USD"), net.node("b", hub, "1000 USD")
    open_account(a, "amina", "100")
    before = equity(b)
    b.stop()
    order = {"key": "k", "amount": "100", "to": b.key, "memo": "misspelt"}
    need("the payout", lambda: must(a, "POST", "/v1/accounts/amina/payouts", order)["state"] == "paid")
    must(a, "DELETE", "/v1/accounts/amina")
    b.start()
    need("the review", lambda: must(a, "GET", "/v1/reviews")["reviews"])
    review = must(a, "GET", "/v1/reviews")["reviews"][0]["id"]
    if CONTROL:
        must(a, "PUT", "/v1/accounts/amina", {"method": "USD@york", "reopen": True})
    said = a.run("review", "release" if CONTROL else "return", review, "--account", "amina")
    time.sleep(2)
    payout, gain = must(a, "POST", "/v1/accounts/amina/payouts", order), equity(b) - before
    seen = f"exit {said.code} ({said.last_line}); b's own equity grew by {gain}; the payout reads {payout['state']}"
    return gain == 0, "the 100 to stay amina's", seen


run(case)
