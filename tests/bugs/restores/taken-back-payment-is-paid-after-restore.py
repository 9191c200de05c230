"""A payment that waits for approval is taken back just before the site is lost. The store works throughout.

After the restore its client asks for the result under the same key. In the control the approver rejects it instead.
"""

from approvers import require_approval, waiting
from firm import CONTROL, call, open_account, pay, run
from operators import carries, need
from restores import restore_site

PAYMENTS = "/v1/accounts/amina/payments"


def case(net):
    a, b = net.line(2)
    address, own = open_account(a, "amina")
    pay(a, "main", "funds", address, "100")
    ann = require_approval(a)
    order = {"key": "rent", "to": b.address, "amount": "80"}
    call(a, "POST", PAYMENTS, order)
    a.must("backup", "set", net.folder / "store")

    def stored_at():
        return a.get("/v1/journal")["backup"]["stored_at"]

    last = stored_at()
    need("the next point", lambda: stored_at() != last, 60)
    if CONTROL:
        a.must("reject", waiting(a), "--token", ann)
    else:
        need("the cancel", lambda: call(a, "POST", f"{PAYMENTS}/rent/cancel", None, own)[1]["state"] == "failed")
    before = call(a, "POST", PAYMENTS, order, own)[0]
    restore_site(a)
    a.must("token", "reset")
    need("the link", lambda: carries(a, b), 60)
    again = call(a, "POST", f"{PAYMENTS}/rent/cancel", None, own)[0]
    a.must("restore", "--finish")
    status, answer = call(a, "POST", PAYMENTS, order, own)
    return (
        a.balance("amina") == 100,
        "the key never to move money",
        f"it get {before} before the restore, the repeated cancel {again}, and then {status} {answer.get('state')}; amina has {a.balance('amina')}",
    )


run(case)
