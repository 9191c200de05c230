"""A sender's backup has five atomic payments with no payee, and its restore loses the return of one.

Only that one may be listed. One had come back before, one is paid out, one was credited, and one comes back afterwards.
In the control no return is lost.
"""

import time

from firm import must, open_account, pay
from frame import run
from operators import Network, carries, need, within
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    net.main_hub.must("ledger", "deposit", b.invite, "1000", "USD")
    bureau, shop = open_account(b, "bureau")[0], open_account(b, "shop")[0]
    b.must("account", "pays-out", "bureau")
    keys = ("early", "lost", "paid", "credited", "late")
    ids = {key: pay(a, "main", key, shop if key == "credited" else bureau, "100", mode="atomic")["id"] for key in keys}

    def outcome(key: str) -> str:
        return a.get(f"/v1/accounts/main/payments/{key}")["outcome"]

    def send_back(key: str) -> None:
        must(b, "POST", f"/v1/accounts/bureau/remittances/{ids[key]}/returned", {"reason": "no"})
        need("the return", lambda: outcome(key) == "back", 60)

    def listed() -> list[str]:
        return [it["order"]["key"] for it in a.get("/v1/returns")["payments"]]

    send_back("early")
    must(b, "POST", f"/v1/accounts/bureau/remittances/{ids['paid']}/take", {"key": "till"})
    must(b, "POST", f"/v1/accounts/bureau/remittances/{ids['paid']}/paid-out", {"reference": "r"})
    back_up_once(a)
    if not control:
        send_back("lost")
    owed = b.lane(a)["counters"]["owed"]
    restore_site(a)
    a.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a), 60)
    a.run("peer", "claim", "b", owed, "USD", "--key", "r")
    a.must("restore", "--finish")
    expected = [] if control else ["lost"]
    within(40, lambda: listed() == expected)
    time.sleep(3)  # For any wrong answer.
    seen = listed()
    for key in seen:
        a.run("payment", key, "--accept", "0")
    send_back("late")
    return (seen, listed(), a.balance()) == (expected, [], 9700), (
        f"expected {expected} to be listed until it is accepted, and 9700; saw {seen}, then {listed()}, and {a.balance()}"
    )


run(case)
