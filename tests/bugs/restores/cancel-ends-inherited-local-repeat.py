"""A remittance to a bureau of the same node is pending in the backup. It arrives and is paid out in the lost window.

It names no quote. Its repeat waits for the operator, its sender sees it pending and cancels it, and it leaves the list.
With --quote it names a firm one, and the cancel comes before the repeat. In the control nobody cancels.
"""

import sys
import time

from at_home import restore_beside, set_budget
from firm import call, must, open_account
from frame import run
from operators import Network, need, within
from releases import open_bureau
from restores import back_up_once
from unbacked import decide_all

AMINA = "/v1/accounts/amina"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    bureau, is_quoted = open_bureau(a), "--quote" in sys.argv
    set_budget(a)
    _, token = open_account(a, "amina", "20")
    order = {"key": "k", "to": bureau, "amount": "20", "payee": {"name": "Bruno"}}
    if is_quoted:
        order["quote"] = must(a, "POST", f"{AMINA}/quotes", order, token)["id"]
    order |= {"mode": "atomic" if is_quoted else "whole", "timeout_s": 120}

    def ceiling(amount: str) -> None:
        a.put("/v1/accounts/bureau", {"method": "USD@york", "ceiling": amount})

    ceiling("1")  # Only so that the backup has it pending.
    must(a, "POST", f"{AMINA}/payments?wait_s=0", order, token)
    back_up_once(a)
    ceiling("1000")
    first = must(a, "POST", f"{AMINA}/payments?wait_s=20", order, token)
    id = first["id"]

    def is_paid_out() -> bool:
        a.run("review", "release", id, "--account", "bureau")
        a.run("remittance", "take", id, "-a", "bureau", "--key", "till")
        return a.run("remittance", "paid-out", id, "-a", "bureau", "--reference", "cash").code == 0

    need("the paying out", lambda: first["state"] == "complete" and is_paid_out(), 0)
    had = a.balance("bureau")
    restore_beside(a, b)

    def cancel() -> object:
        return None if control else call(a, "POST", f"{AMINA}/payments/k/cancel?wait_s=2", None, token)[0]

    answer = cancel() if is_quoted else None
    ceiling("1000")
    repeat = must(a, "POST", f"{AMINA}/payments?wait_s=2", order, token)["state"]
    is_paid_out()
    answer = answer or cancel()
    a.must("restore", "--finish")
    said = decide_all(a, "--charge").last_line
    time.sleep(2)
    held = within(5, is_paid_out) and (a.balance("amina"), a.balance("bureau")) == (0, had)
    return held, (
        f"expected amina to have 0 and the bureau {had}; they have {a.balance('amina')} and {a.balance('bureau')}. The repeat was "
        f"{repeat}, the cancel got {answer}, the charge said {said!r}, and it is {a.get(f'{AMINA}/payments/k')['state']}"
    )


run(case)
