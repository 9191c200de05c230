"""A payroll's row to a bureau at the same node is paid and then cancelled (exit 0). A restore loses both.

The run is repeated, the listed row is charged, and the cancel is repeated, before and after the finish. The row has become a review,
which the operator releases, since it was not paid out before. No clerk may then take it, and the firm must get its 100 back.
In the control the operator returns the review.
"""

import time

from firm import call, open_account
from frame import run
from operators import Network, Output, carries, need, within
from unbacked import decide_all, store_down_until_loss


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    open_account(a, "firm", "500")
    to, clerk = open_account(a, "bureau")
    a.must("account", "pays-out", "bureau")
    (file := net.folder / "may.csv").write_text(f"key,to,amount,asset,payee_name\nr,{to},100,USD,Bruno\n")

    def pay() -> int:
        return a.run("pay", "--file", file, "--key", "may", "--account", "firm", "--timeout", "5").code

    def cancel() -> Output:
        return a.run("payment", "may/r", "--account", "firm", "--cancel")

    with store_down_until_loss(a):
        need("a payment and its cancel", lambda: (pay(), cancel().code) == (0, 0), 0)
    need("the link", lambda: carries(a, b), 60)
    pay()
    decide_all(a, "--charge")
    cancel()
    a.must("restore", "--finish")
    said = cancel()
    need("a review", lambda: a.get("/v1/reviews")["reviews"])
    (review,) = a.get("/v1/reviews")["reviews"]
    need(
        "its decision",
        lambda: (
            call(a, "POST", f"/v1/accounts/bureau/reviews/{review['id']}/{'return' if control else 'release'}")[0] < 300
        ),
    )
    within(8, lambda: a.balance("firm") == 500)
    take = call(a, "POST", f"/v1/accounts/bureau/remittances/{review['id']}/take", {"key": "till"}, clerk)[0]
    time.sleep(1)
    firm = a.balance("firm")
    return (
        take != 200 and firm == 500,
        f"the repeated cancel exits {said.code}; expected no take and 500 for the firm; saw {take} and {firm}",
    )


run(case)
