"""The approver of a remittance's return is told "at least 500.00 must arrive". It is carried out, and 100 arrives.

With --control the same return is asked for as a review's, whose approval is refused.
"""

from firm import open_account, pay
from frame import run
from operators import Network, within
from releases import open_bureau
from staffed import staff


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    open_account(a, "amina", "100")
    id = pay(a, "amina", "k", open_bureau(b), "100", mode="atomic", payee={"name": "Bruno"})["id"]
    tom, ann = staff(b, "--move", "10 USD")
    path, body = f"remittances/{id}/returned", {"reason": "not collected", "minimum": "500"}
    if control:
        path, body = f"reviews/{id}/return?minimum=500", None
    status, asked = tom.api("POST", f"/v1/accounts/bureau/{path}", body)
    if "approval" not in asked["error"]:
        return status == 400 and "takes no minimum" in asked["error"]["message"], f"it was refused: {status} {asked}"
    done = ann.run("approve", asked["error"]["approval"]["id"])
    within(3, lambda: a.balance("amina") > 0)
    back = a.balance("amina")
    return back == 0, f"expected a refusal; saw exit {done.code}, {done.last_line.strip()!r}, and {back} arrive"


run(case)
