"""A restore loses two payments to a wallet. A new one waits until both are charged, and the next goes by itself.

With --word the second is never repeated, and the operator says so.
"""

import sys

from frame import run
from operators import Network, need, within
from outside import wallet_behind_a_peer
from restores import has_hub
from unbacked import PAYMENTS, finish_and_charge, lost_window


def case(net: Network, _control: bool) -> tuple[bool, str]:
    a, wallet = wallet_behind_a_peer(net)

    def state(key: str) -> str | None:
        order = {"key": key, "to": wallet.address, "amount": "10", "mode": "auto"}
        return a.insist("POST", f"{PAYMENTS}?wait_s=0", order)[1].get("state")

    with lost_window(a):
        need("the payments", lambda: state("one") == state("two") == "complete", 60)
    state("one")
    seen = {"no word before the finish": a.run("restore", "--all-repeated").code != 0}
    seen["the first is charged"] = finish_and_charge(a) == 1
    a.restart()
    need("the hub", lambda: has_hub(a), 60)
    seen["status counts the other"] = "1 not yet booked" in a.run("status").out
    if "--word" in sys.argv:
        a.must("restore", "--all-repeated")
    else:
        state("two")
        seen["the second is charged"] = finish_and_charge(a) == 1
    seen["status is clear"] = "--all-repeated" not in a.run("status").out
    seen["a new one goes"] = within(60, lambda: state("new") == "complete")
    got = sum(wallet.got.values())
    return all(seen.values()) and got == 30, f"expected the wallet to get 30; it got {got}, with {seen}"


run(case)
