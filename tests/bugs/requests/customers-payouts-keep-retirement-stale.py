"""Under a policy, a customer who orders a payout of one cent each second keeps a lost hub from being retired.

With --control the customer orders none.
"""

import signal
import time
import uuid

from firm import call, open_account
from frame import run
from operators import Network, need
from staffed import staff


def case(net: Network, control: bool) -> tuple[bool, str]:
    leeds, york = net.hub("leeds", "USD:2"), net.hub("york", "USD:2")
    a, b = net.node("a", leeds, "1 USD"), net.node("b", york, "1 USD")
    a.must("join", york.invite)
    _, token = open_account(a, "shop", method="USD@leeds")
    york.must("ledger", "deposit", a.invite, "10", "USD", "--customer", "shop")
    need("the deposit", lambda: a.balance("shop", "USD@york") == 10)
    tom, ann = staff(a, "--move", "1000 USD")
    york.stop(signal.SIGTERM)
    need("the outage", lambda: a.get("/v1/status")["down_hubs"])
    order = {"method": "USD@york", "amount": "0.01", "to": b.key, "memo": "main"}
    if not control:
        net.repeat(1, lambda: call(a, "POST", "/v1/accounts/shop/payouts", order | {"key": uuid.uuid4().hex}, token))
    for tries in range(1, 6):
        approval = tom.ask("retire-hub", "york", "--payouts", "returned")
        time.sleep(2)
        if (done := ann.run("approve", approval)).code == 0:
            break
    return (
        done.code == 0,
        f"expected the hub to be retired; after {tries} tries saw {done.code}, {done.last_line.strip()!r}",
    )


run(case)
