"""A remittance arrives in its receiver's lost window, and its sender hears `waiting`. The operator credits it as the guide says.

The sender then cancels, and the bureau tries each way to end it. In the control the backup has the remittance.
"""

from firm import CONTROL, call, open_account, pay, run
from operators import Network, carries, need, within
from restores import back_up_once, restore_site

PATH = "/v1/accounts/main/payments/k"


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    bureau, _ = open_account(b, "bureau")
    b.must("account", "pays-out", "bureau")
    if not CONTROL:
        back_up_once(b)
    id = pay(a, "main", "k", bureau, "100", mode="atomic", payee={"name": "Bruno Otieno"})["id"]
    need("its status", lambda: a.get(PATH).get("status"))
    if CONTROL:
        back_up_once(b)
    restore_site(b)
    b.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a), 60)
    b.run("deposit", "100", "USD", "--account", "bureau", "--key", "lost-1", "--lost", id)
    b.must("restore", "--finish")
    cancels = [call(a, "POST", f"{PATH}/cancel?wait_s=5")[0] for _ in range(3)]
    steps = {"take": {"key": "c"}, "paid-out": {"reference": "r"}, "returned": {"reason": "r"}}
    clerk = [call(b, "POST", f"/v1/accounts/bureau/remittances/{id}/{step}", body)[0] for step, body in steps.items()]
    ended = within(70, lambda: call(a, "POST", f"{PATH}/cancel?wait_s=5")[1]["status"]["receipt"]["number"] == 3)
    return (
        ended,
        "the remittance to be paid out or to come back, and its sender to hear which",
        (
            f"cancels {cancels}, the clerk's steps {clerk}, the status {a.get(PATH)['status']['state']}, "
            f"the sender with {a.balance()}, and {len(b.get('/v1/reviews')['reviews'])} reviews"
        ),
    )


run(case)
