"""A receiver's backup has half the pieces of a remittance of 1,900. The rest arrives in the lost window, and nobody takes it.

The pieces become a review, which the operator returns as the guide and its memo say. In the control the backup has all of it.
"""

import signal
from decimal import Decimal

from firm import CONTROL, call, must, open_account, run
from operators import Network, carries, need, within
from restores import back_up_once, restore_site

PAYMENT = "/v1/accounts/main/payments/school"


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    net.main_hub.must("ledger", "deposit", b.invite, "5000", "USD")
    to, _ = open_account(b, "bureau")
    b.must("account", "pays-out", "bureau")
    order = {"key": "school", "to": to, "amount": "1900", "mode": "atomic", "payee": {"name": "Bruno"}, "timeout_s": 15}

    # The hold is 1000, so the rest waits for a top-up.
    net.main_hub.process.send_signal(signal.SIGSTOP)
    must(a, "POST", "/v1/accounts/main/payments?wait_s=0", order)
    need("half the pieces", lambda: Decimal(a.get(PAYMENT)["sent"]) >= 800)
    if not CONTROL:
        back_up_once(b)
    net.main_hub.process.send_signal(signal.SIGCONT)
    need("the rest", lambda: a.get(PAYMENT)["state"] == "complete")
    need("its status", lambda: a.get(PAYMENT).get("status"))
    if CONTROL:
        back_up_once(b)
    id = a.get(PAYMENT)["id"]

    restore_site(b)
    b.must("token", "reset")
    need("the link", lambda: carries(b, a) and carries(a, b), 60)
    b.must("peer", "claim", "a", a.lane(b)["counters"]["owed"], "USD", "--key", "restore-1")
    b.must("restore", "--finish")
    if CONTROL:
        need(
            "the return",
            lambda: call(b, "POST", f"/v1/accounts/bureau/remittances/{id}/returned", {"reason": "r"})[0] < 300,
        )
    else:
        need("the review", lambda: b.get("/v1/reviews")["reviews"], 90)
        must(b, "POST", f"/v1/accounts/_node/reviews/{id}/return?wait_s=1")

    def is_back() -> bool:
        """Any further review, as a reminder would open, is returned too."""
        for it in b.get("/v1/reviews")["reviews"]:
            call(b, "POST", f"/v1/accounts/_node/reviews/{it['id']}/return?wait_s=2")
        return a.balance() == 10000

    held = within(100, is_back)
    payment, reviews = a.get(PAYMENT), [(it["state"], it["amount"]) for it in b.get("/v1/reviews")["reviews"]]
    seen = f"{payment['outcome']} with {payment.get('return')}, and the receiver's reviews {reviews}"
    if not held:
        a.run("payment", "school", "--accept", "500")
        within(70, is_back)
        seen += f"; after --accept it is {a.get(PAYMENT)['outcome']}, and the customer lacks {10000 - a.balance()}"
    return held, "all 1900 to come back", seen


run(case)
