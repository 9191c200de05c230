"""Once one piece of a refund is written off, the rest, which was never sent, can never be refunded to the payer.

A refund of 3,000 goes in pieces. The payer's node is paused with the first pieces out, and the operator writes those off. The node
comes back, and the refund is run again. --control charges those pieces in place of the write-off.
"""

import signal
from decimal import Decimal

from firm import CONTROL, call, must, open_account, pay, run
from operators import SetupError, need


def case(net):
    a, b = net.line(2)
    shop, _ = open_account(a, "shop")
    open_account(b, "buyer", "3000")
    receipt = pay(b, "buyer", "order", shop, "3000", mode="auto", refundable=True)["id"]
    need("a payment", lambda: a.pay(b.address, "1").complete)
    b.process.send_signal(signal.SIGSTOP)
    refund = f"/v1/accounts/shop/receipts/{receipt}/refund"
    key = must(a, "POST", f"{refund}?wait_s=1")["order"]["key"]
    abandon = f"/v1/accounts/shop/payments/{key}/abandon"
    doubt = Decimal(must(a, "POST", abandon)["in_doubt"])
    if not 0 < doubt < 1000:
        raise SetupError(f"{doubt} is in doubt")
    need(
        "the decision", lambda: call(a, "POST", f"{abandon}?doubt={'charge' if CONTROL else 'write_off'}")[0] == 200, 40
    )
    b.process.send_signal(signal.SIGCONT)
    need("a payment", lambda: a.pay(b.address, "1").complete, 40)
    buyer = b.get("/v1/accounts/buyer")["address"]
    states = [must(a, "POST", refund + query)["state"] for query in ("", f"?to={buyer}")]
    seen = f"{doubt:.2f} was in doubt; running it again gave {states}; the buyer has {b.balance('buyer'):.2f}"
    return b.balance("buyer") >= 3000 - doubt, f"the buyer to get at least the {3000 - doubt:.2f} that never left", seen


run(case)
