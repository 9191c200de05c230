"""A sender's restore loses half of a return of 1,900, and its operator credits the customer before the receiver is back.

The customer had accepted that half, so the operator returns its review. --other: the credit is for something else, and the
operator releases the review. In the control it is to another account, and no review opens.
"""

import signal
import sys
import time
from decimal import Decimal

from firm import must, open_account, pay
from frame import run
from operators import Network, need
from restores import back_up_once, restore_site

PAYMENT = "/v1/accounts/main/payments/school"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    hub, is_other = net.main_hub, control or "--other" in sys.argv
    hub.must("ledger", "deposit", a.invite, "5000", "USD")
    to, _ = open_account(b, "bureau")
    open_account(a, "amina")
    b.must("account", "pays-out", "bureau")
    id = pay(a, "main", "school", to, "1900", mode="atomic", payee={"name": "Bruno"})["id"]
    back_up_once(a)

    def back(field: str) -> Decimal:
        return Decimal(a.get(PAYMENT).get("return", {}).get(field) or 0)

    hub.process.send_signal(signal.SIGSTOP)  # The hold is 1000, so the rest waits for a top-up.
    must(b, "POST", f"/v1/accounts/bureau/remittances/{id}/returned", {"reason": "not collected"})
    need("half the return", lambda: back("came_back") >= 800)
    time.sleep(8)
    if not is_other:
        a.run("payment", "school", "--accept", "0")
        need("the accepted half", lambda: back("restored"))
    credit, owed = back("restored") or Decimal(7), b.lane(a)["counters"]["owed"]
    a.stop()
    b.stop()
    hub.process.send_signal(signal.SIGCONT)

    restore_site(a)
    a.must("token", "reset")
    need("the claim", lambda: a.run("peer", "claim", "b", owed, "USD", "--key", "r").code == 0)
    a.must("deposit", str(credit), "USD", "--key", "c", "--account", "amina" if control else "main")
    a.must("restore", "--finish")
    b.start()
    need("the return", lambda: back("restored"), 100)
    a.stop()
    a.start()
    reviews = a.get("/v1/reviews")["reviews"]
    right, wrong = ("release", "return") if is_other else ("return", "release")
    codes = [
        a.run("review", *words, it["id"], "--account", "main").code
        for it in reviews
        for words in (["return", "--to", b.address], [right], [right], [wrong])
    ]
    expected = (10000, []) if control else (10007 if is_other else 10000, [False, True, True, False])
    return (a.balance(), [code == 0 for code in codes]) == expected and not a.get("/v1/reviews")["reviews"], (
        f"expected {expected}; saw {a.balance()} after a credit of {credit}, "
        f"and the exits {codes} for reviews of {[it['amount'] for it in reviews]}"
    )


run(case)
