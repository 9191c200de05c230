"""A node at two hubs pays a wallet after `backup off`, while york is down, so only leeds counts it. The node and leeds are
then lost, and leeds for good. The node is restored, retires leeds, and gets the repeat just after the finish.

With --joined, leeds was joined in the lost window and is sound, and the operator joins it again only later. The
payment may then wait for york.
In the control york stays up.
"""

import sys
import time

from frame import run
from operators import Network, need, within
from outside import wallet_behind_a_peer
from unbacked import PAYMENTS, lost_window


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, wallet = wallet_behind_a_peer(net)
    york, leeds, is_joined_late = net.main_hub, net.hub("leeds", "EUR:2"), "--joined" in sys.argv
    order = {"key": "rent", "to": wallet.address, "amount": "40", "mode": "auto", "timeout_s": 120}

    def join() -> None:
        a.must("join", leeds.invite)
        leeds.must("ledger", "deposit", a.invite, "50", "EUR")
        time.sleep(3)

    def is_paid() -> bool:
        return a.insist("POST", f"{PAYMENTS}?wait_s=0", order)[1].get("state") == "complete"

    if not is_joined_late:
        join()
    with lost_window(a):
        join() if is_joined_late else time.sleep(3)
        if not control:
            york.stop()
        awaits_york = is_joined_late and not control and not within(10, is_paid)
        if awaits_york:
            york.start()
        need("the payment", is_paid, 60)
        a.stop()
        if not is_joined_late:
            leeds.stop()
        if not (control or awaits_york):
            york.start()
    need("york", lambda: any(it["hub_up"] for it in a.get("/v1/status")["hub_accounts"]), 60)
    if not is_joined_late:
        need("the retirement", lambda: a.run("retire-hub", "leeds", "--payouts", "returned").code == 0)
    a.must("restore", "--finish")
    warns = "--all-repeated" in a.run("status").out
    a.insist("POST", f"{PAYMENTS}?wait_s=0", order)
    within(15, lambda: a.get(f"{PAYMENTS}/rent")["state"] != "pending")
    got, listed = sum(wallet.got.values()), len(a.must("restore", "--undecided", "--json").json())
    return (
        got == 40,
        f"expected the wallet to get 40 under one key; it got {got}, {listed} undecided, status warned: {warns}",
    )


run(case)
