"""A backend returns a waiting remittance by the API, which waits for approval. A clerk then takes it, and hands over cash.

In the control the request names the optional `state`.
"""

from firm import open_account, pay
from frame import run
from operators import Network, need, within
from releases import open_bureau
from staffed import staff


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    open_account(a, "amina", "100")
    id = pay(a, "amina", "k", open_bureau(b), "100", mode="atomic", payee={"name": "Bruno"})["id"]
    tom, ann = staff(b, "--move", "10 USD")
    path = f"/v1/accounts/bureau/remittances/{id}"
    _, asked = tom.api(
        "POST", f"{path}/returned", {"reason": "not collected"} | ({"state": "waiting"} if control else {})
    )
    approval = asked["error"]["approval"]["id"]
    need("the take", lambda: b.api("POST", f"{path}/take", {"key": "counter-1"})[0] == 200, 0)
    shown = b.must("approvals", approval).out
    approved = ann.run("approve", approval)
    status, _ = b.api("POST", f"{path}/paid-out", {"reference": "slip 1"})
    within(5, lambda: a.balance("amina") > 0)
    return status == 200, (
        f"expected the approval to be refused; saw exit {approved.code} (told of the take: {'taken' in shown}), "
        f"paid-out {status}, and {a.balance('amina')} back at the sender"
    )


run(case)
