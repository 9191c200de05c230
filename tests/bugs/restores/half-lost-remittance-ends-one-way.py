"""A receiver's backup has half of a remittance of 1,900. The operator returns that half, and then gets a review of all.

It credits all with `--lost`, so the return must be refused. It reverses the credit and returns it, so another credit
must be refused. With --kept the credit stands. In the control the operator only returns the review of all.
"""

import signal
import sys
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
    back = ("review", "return", id, "--account", "_node")

    def credit(key: str) -> bool:
        return b.run("deposit", "1900", "USD", "--account", "bureau", "--key", key, "--lost", id).code == 0

    slips, is_kept = [], "--kept" in sys.argv and not control
    if not control:
        b.run(*back)
        time.sleep(3)
    need("the review of all", lambda: refresh() and held() == [1900], 90)
    if not control:
        need("the credit", lambda: credit("first"))
        b.run(*back)
        slips += ["returned though credited"] * (held() != [1900])
    if is_kept:
        b.run(*back, "--to", b.address)
    else:
        if not control:
            must(b, "POST", "/v1/accounts/bureau/credits/first/reversal")
        b.run(*back)
        slips += ["credited though returned"] * credit("second")
    expected = ("credited", 8100, 1900) if is_kept else ("returned", 10000, 0)

    def seen() -> tuple[str, Decimal, Decimal]:
        return refresh(), a.balance(), b.balance("bureau")

    return within(40, lambda: seen() == expected) and not slips, f"expected {expected}; saw {seen()} and {slips}"


run(case)
