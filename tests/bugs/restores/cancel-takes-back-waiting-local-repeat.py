"""Under a policy, a clerk sends a customer's 20 to a bureau of the same node. It is approved and paid out, and a restore loses all that.

The clerk's repeat waits for approval again, and the customer cancels it with her own token.
With --reject the approver rejects it instead. In the control the bureau is at a peer.
"""

import sys

from firm import call, open_account
from frame import run
from operators import Network, carries, need, within
from releases import open_bureau
from restores import back_up_once, restore_site
from staffed import staff, waiting
from unbacked import decide_all


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    net.main_hub.must("ledger", "deposit", a.invite, "2000", "USD")
    payee = b if control else a
    bureau, (_, token) = open_bureau(payee), open_account(a, "amina", "20")
    tom, ann = staff(a)
    back_up_once(a)
    pay = ("pay", bureau, "20", "USD", "--atomic", "--payee-name", "Bruno", "-a", "amina", "--key", "k")
    tom.expect(7, *pay)
    ann.expect(0, "approve", waiting(a)[0]["id"])
    id = tom.expect(0, *pay, "--json").json()["id"]

    def is_paid_out() -> bool:
        # What a charge makes again is a review, and the policy binds its release too.
        if (release := payee.run("review", "release", id, "--account", "bureau")).code == 7:
            ann.expect(0, "approve", release.last_line.split()[-1])
        payee.run("remittance", "take", id, "-a", "bureau", "--key", "till")
        payee.run("remittance", "paid-out", id, "-a", "bureau", "--reference", "cash")
        return payee.balance("bureau") == 20

    need("the paying out", is_paid_out, 0)
    restore_site(a)
    a.must("token", "reset")
    need("the link", lambda: carries(a, b), 60)
    tom.expect(7, *pay)
    if "--reject" in sys.argv:
        ann.expect(0, "reject", waiting(a)[0]["id"])
    cancel = call(a, "POST", "/v1/accounts/amina/payments/k/cancel?wait_s=3", None, token)[0]
    for it in waiting(a):
        ann.run("approve", it["id"])
    is_paid_out()
    a.must("restore", "--finish")
    said = decide_all(a, "--charge").last_line
    held = within(5, lambda: is_paid_out() and a.balance("amina") == 0)
    return held, (
        f"expected amina to have 0 and the bureau 20; they have {a.balance('amina')} and {payee.balance('bureau')}. The cancel got "
        f"{cancel}, the charge said {said!r}, and the repeat now says {tom.run(*pay).last_line!r}"
    )


run(case)
