"""A customer sends 20 by a firm quote to a bureau of the same node, whose clerk pays it out. A restore loses all of that.

Every request is repeated, and the repeat waits for the operator. The customer cancels it and gets 429, so her client asks again
each half second, as the API says. The operator charges it and releases its review, and 5 s later the clerk repeats the take and
the paid-out. With --once the client does not ask again after a 202.
With --only-taken the clerk repeats only the take before the charge.
With --other-till nobody cancels, and a second till takes what the bureau lists as waiting. In the control the payment names no quote.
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

AMINA, IS_ONCE, IS_UNPAID = "/v1/accounts/amina", "--once" in sys.argv, "--only-taken" in sys.argv


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    bureau = open_bureau(a)
    set_budget(a)
    _, token = open_account(a, "amina", "20")
    back_up_once(a)
    order = {"key": "k", "to": bureau, "amount": "20", "payee": {"name": "Bruno"}}
    if not control:
        order["quote"] = must(a, "POST", f"{AMINA}/quotes", order, token)["id"]
    order["mode"] = "atomic"
    id = must(a, "POST", f"{AMINA}/payments?wait_s=10", order, token)["id"]

    def take() -> int:
        return a.run("remittance", "take", id, "-a", "bureau", "--key", "till").code

    def clerk() -> list[int]:
        return [take(), a.run("remittance", "paid-out", id, "-a", "bureau", "--reference", "cash").code]

    need("the paying out", lambda: clerk() == [0, 0], 0)
    had = a.balance("bureau")

    restore_beside(a, b)
    must(a, "POST", f"{AMINA}/payments?wait_s=2", order, token)
    early, answers = [take()] if IS_UNPAID else clerk(), []

    def cancel() -> None:
        if not answers or answers[-1] in (429, 503, *[202] * (not IS_ONCE)):
            answers.append(call(a, "POST", f"{AMINA}/payments/k/cancel?wait_s=2", None, token)[0])

    def other_till() -> None:
        if 200 not in answers:
            answers.append(call(a, "POST", f"/v1/accounts/bureau/remittances/{id}/take", {"key": "till-2"})[0])

    has_till = "--other-till" in sys.argv
    net.repeat(0.5, other_till if has_till else cancel)
    need("a first answer", lambda: answers)
    a.must("restore", "--finish")
    said = decide_all(a, "--charge").last_line
    time.sleep(2)
    a.run("review", "release", id, "--account", "bureau")
    time.sleep(5)
    late = clerk()
    held = (
        within(5, lambda: a.balance("bureau") == had) and a.balance("amina") == 0 and not (has_till and 200 in answers)
    )
    return held, (
        f"expected amina to have 0, the bureau {had}, and no second take; they have {a.balance('amina')} and {a.balance('bureau')}. "
        f"The {'second till' if has_till else 'cancel'} got {list(dict.fromkeys(answers))}, the charge said {said!r}, "
        f"the clerk's repeats exit {early} before it and {late} after it, and the outcome is {a.get(f'{AMINA}/payments/k')['outcome']}"
    )


run(case)
