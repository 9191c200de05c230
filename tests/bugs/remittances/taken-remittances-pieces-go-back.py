"""A receiver's store fails amid a remittance's pieces. It completes, a clerk takes it, and the site is lost.

After the restore the operator returns the review of its pieces, as the guide says. In the control the clerk's
`paid-out` has reached the sender before the loss.
"""

import signal
from decimal import Decimal

from firm import must, open_account
from frame import run
from operators import Network, carries, need, within
from restores import restore_site

PAYMENT = "/v1/accounts/amina/payments/school"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    open_account(a, "amina", "1010")
    to, _ = open_account(b, "bureau")
    b.must("account", "pays-out", "bureau")
    order = {"key": "school", "to": to, "amount": "1010", "mode": "atomic", "payee": {"name": "Bruno"}, "timeout_s": 15}
    store, away = net.folder / "store", net.folder / "away"

    # The hold is 1000, so the last piece waits for a top-up.
    net.main_hub.process.send_signal(signal.SIGSTOP)
    must(a, "POST", "/v1/accounts/amina/payments?wait_s=0", order)
    need("most pieces", lambda: Decimal(a.get(PAYMENT)["sent"]) >= 985)
    b.must("backup", "set", store)
    store.rename(away)
    net.main_hub.process.send_signal(signal.SIGCONT)
    need("the last piece", lambda: a.get(PAYMENT)["state"] == "complete")
    review = a.get(PAYMENT)["id"]
    remittance = f"/v1/accounts/bureau/remittances/{review}"
    need("the take", lambda: b.api("POST", f"{remittance}/take", {"key": "counter"})[0] == 200, 60)
    if control:
        must(b, "POST", f"{remittance}/paid-out", {"reference": "slip 1"})
    word = "paid_out" if control else "taken"
    need("the status", lambda: a.get(PAYMENT).get("status", {}).get("state") == word)

    b.stop()
    away.rename(store)
    restore_site(b)
    need("the link", lambda: carries(b, a), 60)
    repeat = b.insist("POST", f"{remittance}/take", {"key": "counter"})[0]
    b.must("restore", "--finish")
    need("the review", lambda: b.api("GET", f"/v1/accounts/_node/reviews/{review}")[0] == 200, 90)
    print(b.get(f"/v1/accounts/_node/reviews/{review}"))
    b.run("review", "return", review, "--account", "_node")
    is_back = within(40, lambda: a.balance("amina"))
    payment = a.get(PAYMENT)
    return not is_back, (
        f"expected nothing to come back while the sender holds a signed {word}; saw the repeated take get {repeat}, "
        f"the receipt say {payment['status']['receipt']['state']}, the outcome {payment.get('outcome')}, "
        f"{a.balance('amina')} of 1010 given back, and {a.run('payment', 'school', '--account', 'amina').last_line!r}"
    )


run(case)
