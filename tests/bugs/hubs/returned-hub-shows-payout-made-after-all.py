"""A retired hub returns and shows that it had made a payout which the node gave back. The node must list that.

With --control the guess is `paid`, which is right.
"""

import signal

from frame import run
from operators import Network, need, within
from unheard_payout import pay_unheard


def case(net: Network, control: bool) -> tuple[bool, str]:
    lima, york = net.hub("lima", "USD:2"), net.hub("york", "USD:2")
    a, b = net.node("a", lima, "1 USD"), net.node("b", york, "1 USD")
    a.must("join", york.invite)
    york.must("ledger", "deposit", a.invite, "500", "USD")
    york.must("ledger", "deposit", a.invite, "100", "USD", "--customer", "main")
    need("the deposit", lambda: a.balance(asset="USD@york") == 100 and a.get("/v1/books")[1]["reconciled"])
    pay_unheard(york, a, b)
    a.stop()
    york.stop(signal.SIGTERM)
    a.start()
    guess = "paid" if control else "returned"
    need("the retirement", lambda: a.run("retire-hub", "york", "--payouts", guess).code == 0)
    york.start()
    a.must("join", york.invite)

    def seen() -> tuple[int, str]:
        return len(a.get("/v1/reviews")["reviews"]), a.get("/v1/books")[1]["equity"]

    expected = (0, "500.00") if control else (1, "400.00")
    return within(20, lambda: seen() == expected), f"expected reviews and an equity of {expected}; saw {seen()}"


run(case)
