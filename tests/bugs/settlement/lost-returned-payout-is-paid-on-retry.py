"""After `accept_loss`, the retry of a payout that had come back debits its customer and says `paid`, and nobody gets it.

The lost books paid 60 to an account that the payee lacked, and got them back. The payee then opens the account.
The customer, who finds no such payout, sends it again under its key. With --control the snapshot comes after the return.
"""

import time

from frame import run
from operators import Network, need
from restores import restore, save, start_accepting_loss


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "100 USD"), net.node("b", hub, "100 USD")
    order = {"key": "rent", "amount": "60", "to": b.key, "memo": "carol"}

    def state() -> str:
        return str(a.api("POST", "/v1/accounts/main/payouts", order)[1].get("state"))

    def snapshot() -> None:
        save(a, "old")
        a.start()

    if not control:
        snapshot()
    need("the return", lambda: "returned" in state())
    if control:
        snapshot()
    b.open_account("carol", "USD")
    restore(a, "old")
    start_accepting_loss(a)
    need("the books", lambda: a.get("/v1/books")[0]["reconciled"])
    time.sleep(2)
    state()
    time.sleep(5)
    left, got = a.balance(), b.balance("carol")
    return left + got == 100, f"expected the two customers to have 100; saw {left} and {got}, and the payout {state()}"


run(case)
