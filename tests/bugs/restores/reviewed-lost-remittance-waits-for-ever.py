"""A remittance arrives in its receiver's lost window. After the finish its sender's cancel makes it a review.

The operator then credits it with `--lost`, and returns the review to an address of its own, as the guide says.
In the control the credit comes before the cancel. --returned returns the review to the sender instead.
--taken: a clerk had taken it in the window, and nobody credits it.
"""

import sys

from firm import call, must, open_account, pay
from frame import run
from operators import Network, carries, need, within
from restores import back_up_once, restore_site

PATH = "/v1/accounts/main/payments/k"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    bureau, _ = open_account(b, "bureau")
    b.must("account", "pays-out", "bureau")
    back_up_once(b)
    id = pay(a, "main", "k", bureau, "100", mode="atomic", payee={"name": "Bruno Otieno"})["id"]
    need("its status", lambda: a.get(PATH).get("status"))
    if "--taken" in sys.argv:
        must(b, "POST", f"/v1/accounts/bureau/remittances/{id}/take", {"key": "till"})
        need("that status", lambda: a.get(PATH)["status"]["state"] == "taken")
    restore_site(b)
    b.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a), 60)
    b.must("restore", "--finish")

    def cancel() -> str:
        return call(a, "POST", f"{PATH}/cancel?wait_s=5")[1]["status"]["state"]

    credit = ("deposit", "100", "USD", "--account", "bureau", "--key", "lost-1", "--lost", id)
    if control:
        b.must(*credit)
    cancel()
    reviews = len(b.get("/v1/reviews")["reviews"])
    if reviews and "--returned" in sys.argv:
        b.must("review", "return", id, "--account", "_node")
    elif reviews:
        b.must(*credit)
        b.must("review", "return", id, "--account", "_node", "--to", b.address)
    return within(20, lambda: cancel() not in ("waiting", "taken")), (
        f"expected a last status; saw {a.get(PATH)['status']['state']}, with the outcome {a.get(PATH)['outcome']}, "
        f"after {reviews} reviews"
    )


run(case)
