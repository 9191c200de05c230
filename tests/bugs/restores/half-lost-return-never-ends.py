"""Half of a return of 1,900 comes in its sender's lost window, and the site is lost before the rest. No balance or event has shown any.

In the control the backup has that half.
"""

import signal
import time
from decimal import Decimal

from firm import CONTROL, must, open_account, pay, run
from operators import Network, carries, need, within
from restores import back_up_once, restore_site

PAYMENT = "/v1/accounts/main/payments/school"


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    hub = net.main_hub
    hub.must("ledger", "deposit", a.invite, "5000", "USD")
    to, _ = open_account(b, "bureau")
    b.must("account", "pays-out", "bureau")
    id = pay(a, "main", "school", to, "1900", mode="atomic", payee={"name": "Bruno"})["id"]
    if not CONTROL:
        back_up_once(a)

    # The hold is 1000, so the rest of the return waits for a top-up.
    hub.process.send_signal(signal.SIGSTOP)
    must(b, "POST", f"/v1/accounts/bureau/remittances/{id}/returned", {"reason": "not collected"})
    need("half the return", lambda: Decimal(a.get(PAYMENT).get("return", {}).get("came_back", 0)) >= 800)
    time.sleep(8)  # For the last crumbs that the hold carries.
    if CONTROL:
        back_up_once(a)
    a.stop()
    hub.process.send_signal(signal.SIGCONT)

    restore_site(a)
    a.must("token", "reset")
    need(
        "the link",
        lambda: (
            carries(b, a)
            and carries(a, b)
            or a.run("peer", "claim", "b", b.lane(a)["counters"]["owed"], "USD", "--key", "r").code == 0
        ),
        60,
    )
    a.run("peer", "claim", "b", b.lane(a)["counters"]["owed"], "USD", "--key", "r")
    a.must("restore", "--finish")
    held = within(100, lambda: a.balance() == 10000)
    seen = f"{a.get(PAYMENT)['outcome']} with {a.get(PAYMENT).get('return')}"
    if not held:
        a.run("payment", "school", "--accept", "0")
        within(40, lambda: a.balance() == 10000)
        seen += f"; after --accept 0 it is {a.get(PAYMENT)['outcome']}, and the customer lacks {10000 - a.balance()}"
    return held, "all 1900 to come back", seen


run(case)
