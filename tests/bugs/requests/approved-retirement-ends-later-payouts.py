"""The approval of `retire-hub --payouts paid` names no payout, and also ends as paid one that was ordered afterwards.

With --control no payout is ordered while the request waits.
"""

import signal

from frame import run
from operators import Network, need
from staffed import staff

PAYOUTS = "/v1/accounts/main/payouts"


def case(net: Network, control: bool) -> tuple[bool, str]:
    leeds, york = net.hub("leeds", "USD:2"), net.hub("york", "USD:2")
    a, b = net.node("a", leeds, "1 USD"), net.node("b", york, "1 USD")
    a.must("join", york.invite)
    york.must("ledger", "deposit", a.invite, "1000", "USD", "--customer", "main")
    need("the deposit", lambda: a.balance(asset="USD@york") == 1000)
    tom, ann = staff(a, "--move", "1000 USD")
    york.stop(signal.SIGTERM)
    need("the outage", lambda: a.get("/v1/status")["down_hubs"])

    def payout(amount: str) -> object:
        order = {"key": amount, "method": "USD@york", "amount": amount, "to": b.key, "memo": "main"}
        return a.api("POST", PAYOUTS, order)[1].get("state")

    payout("1")
    approval = tom.ask("retire-hub", "york", "--payouts", "paid")
    if not control:
        payout("900")
    done = ann.run("approve", approval)
    state = payout("900")
    return (
        state != "paid",
        f"expected no later payout to end as paid; saw {state}, on {' '.join(done.out.split()[-19:])!r}",
    )


run(case)
