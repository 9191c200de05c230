"""Half of a return of 1,900 comes in its sender's lost window, where the customer accepts it. The receiver is away while the window is settled.

The operator credits that half as the guide says. In the control the receiver is back before that.
"""

import signal
import time
from decimal import Decimal

from firm import must, open_account, pay
from frame import run
from operators import Network, need, within
from restores import back_up_once, restore_site

PAYMENT = "/v1/accounts/main/payments/school"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    hub = net.main_hub
    hub.must("ledger", "deposit", a.invite, "5000", "USD")
    to, _ = open_account(b, "bureau")
    b.must("account", "pays-out", "bureau")
    id = pay(a, "main", "school", to, "1900", mode="atomic", payee={"name": "Bruno"})["id"]
    back_up_once(a)

    def back(field: str) -> Decimal:
        return Decimal(a.get(PAYMENT).get("return", {}).get(field) or 0)

    hub.process.send_signal(signal.SIGSTOP)  # The hold is 1000, so the rest waits for a top-up.
    must(b, "POST", f"/v1/accounts/bureau/remittances/{id}/returned", {"reason": "not collected"})
    need("half the return", lambda: back("came_back") >= 800)
    time.sleep(8)
    a.run("payment", "school", "--accept", "0")
    need("the accepted half", lambda: back("restored"))
    given, owed = back("restored"), b.lane(a)["counters"]["owed"]
    a.stop()
    b.stop()
    hub.process.send_signal(signal.SIGCONT)

    restore_site(a)
    a.must("token", "reset")
    need("the claim", lambda: a.run("peer", "claim", "b", owed, "USD", "--key", "r").code == 0)
    if control:
        b.start()
        within(100, lambda: back("restored"))
    if is_listed := "school" in a.must("returns").out:
        a.run("payment", "school", "--accept", "0")
    if (lacks := given - back("restored")) > 0:
        a.must("deposit", str(lacks), "USD", "--key", "lost-return")
    a.must("restore", "--finish")
    if not control:
        b.start()
    within(100, lambda: back("restored"))
    return a.balance() <= 10000, (
        f"expected at most the 10000 that the customer began with; saw {a.balance()}, "
        f"after a credit of {max(lacks, 0)}, with {back('restored')} restored. {is_listed=}"
    )


run(case)
