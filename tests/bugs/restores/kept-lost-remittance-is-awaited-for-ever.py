"""A receiver's backup has half of a remittance of 1,900, and its restore loses the rest.

The operator returns the review of that half. The sender's reminder brings the review back, now for all of it, and the
operator returns that to an address of its own. The bug: the sender drops the signed `credited`, and awaits the money
for ever. In the control the sender asks first, so the operator decides only once.
"""

import signal
import time
from decimal import Decimal

from firm import call, must, open_account
from frame import run
from operators import Network, carries, need, within
from restores import back_up_once, restore_site

PATH = "/v1/accounts/main/payments/k"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    hub = net.main_hub
    hub.must("ledger", "deposit", b.invite, "5000", "USD")
    bureau, _ = open_account(b, "bureau")
    b.must("account", "pays-out", "bureau")
    hub.process.send_signal(signal.SIGSTOP)  # The hold is 1000, so the rest waits for a top-up.
    order = {"key": "k", "to": bureau, "amount": "1900", "mode": "atomic", "payee": {"name": "Bruno"}, "timeout_s": 60}
    must(a, "POST", "/v1/accounts/main/payments?wait_s=0", order)
    need("half of it", lambda: Decimal(b.lane(a)["counters"]["earned"]) > 800)
    back_up_once(b)
    hub.process.send_signal(signal.SIGCONT)
    need("its status", lambda: a.get(PATH).get("status"), 40)
    id, owed = a.get(PATH)["id"], a.lane(b)["counters"]["owed"]
    restore_site(b)
    b.must("token", "reset")
    need("the claim", lambda: b.run("peer", "claim", "a", owed, "USD", "--key", "r").code == 0)
    need("the link", lambda: carries(a, b) and carries(b, a), 60)
    b.must("restore", "--finish")

    def held() -> list[Decimal]:
        return [Decimal(it["amount"]) for it in b.get("/v1/reviews")["reviews"] if it["state"] == "held"]

    def refresh() -> str:
        return call(a, "POST", f"{PATH}/refresh")[1]["status"]["state"]

    need("the review of the pieces", held, 150)
    half = held()
    if not control:
        b.run("review", "return", id, "--account", "_node")  # It exits with 4: still on its way.
        time.sleep(3)
    need("the review of all", lambda: refresh() and held() == [1900], 90)
    b.must("review", "return", id, "--account", "_node", "--to", b.address)
    has_ended = within(40, lambda: refresh() == "credited")
    is_listed = "1900" in a.must("returns").out.replace(",", "")
    return has_ended and not is_listed, (
        f"expected credited, and no return awaited; saw {refresh()} with the outcome {a.get(PATH)['outcome']}, "
        f"{is_listed=}, after reviews of {half[0]} and 1900. The receiver's main has {b.balance()}, the sender {a.balance()}"
    )


run(case)
