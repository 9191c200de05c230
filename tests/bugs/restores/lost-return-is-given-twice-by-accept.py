"""A sender's backup has half of a return of 1,900, which its customer has not seen. The rest comes in the lost window.

The operator follows the guide: gives the return up with `--accept 0`, and credits what that has not restored.
In the control the backup has none of it.
"""

import signal
from decimal import Decimal

from firm import CONTROL, must, open_account, pay, run
from operators import Network, carries, need
from restores import back_up_once, restore_site

PAYMENT = "/v1/accounts/main/payments/school"


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    hub = net.main_hub
    hub.must("ledger", "deposit", a.invite, "5000", "USD")
    to, _ = open_account(b, "bureau")
    b.must("account", "pays-out", "bureau")
    id = pay(a, "main", "school", to, "1900", mode="atomic", payee={"name": "Bruno"})["id"]
    if CONTROL:
        back_up_once(a)

    # The hold is 1000, so the rest of the return waits for a top-up.
    hub.process.send_signal(signal.SIGSTOP)
    must(b, "POST", f"/v1/accounts/bureau/remittances/{id}/returned", {"reason": "not collected"})
    need("half the return", lambda: Decimal(a.get(PAYMENT).get("return", {}).get("came_back", 0)) >= 800)
    if not CONTROL:
        back_up_once(a)
    hub.process.send_signal(signal.SIGCONT)
    need("the rest", lambda: a.get(PAYMENT)["outcome"] == "back", 60)
    given = a.get(PAYMENT)["return"]["restored"]

    restore_site(a)
    a.must("token", "reset")
    need("the link", lambda: carries(b, a) and carries(a, b), 60)
    before = a.balance()
    a.must("restore", "--finish")
    need("the listing", lambda: a.get("/v1/returns")["payments"], 60)
    a.run("payment", "school", "--accept", "0")
    rest = Decimal(given) - Decimal(a.get(PAYMENT)["return"]["restored"])
    a.must("deposit", str(rest), "USD", "--account", "main", "--key", "lost-return")
    return (
        a.balance() == 10000,
        "the customer to have its 10000 again",
        f"{before} after the restore, and {a.balance()} after --accept 0 and a credit of {rest}",
    )


run(case)
