"""A payroll's row goes to a bureau at the same node, which pays it out. A restore loses all that, and it is repeated by the guide.

The control makes the same remittance as a single payment.
"""

from firm import open_account
from frame import run
from operators import Network
from releases import open_bureau
from restores import back_up_once, restore_site
from unbacked import decide_all


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, _ = net.line(2)
    open_account(a, "firm", "500")
    to = open_bureau(a)

    def pay(*more: str) -> int:
        if control:
            order = {"key": "may/bruno", "to": to, "amount": "100", "payee": {"name": "Bruno"}}
            return a.api("POST", "/v1/accounts/firm/payments", order)[0]
        rows = f"key,to,amount,asset,payee_name\nbruno,{to},100,USD,Bruno\n"
        return a.pay_file(rows.encode(), "--key", "may", "--account", "firm", *more).code

    def take(id: str, key: str) -> int:
        return a.api("POST", f"/v1/accounts/bureau/remittances/{id}/take", {"key": key})[0]

    def pay_out() -> tuple[int, int]:
        return take(first, "counter"), a.run(
            "remittance", "paid-out", first, "--account", "bureau", "--reference", "s"
        ).code

    def others() -> list[int]:
        return [take(it["id"], "another") for it in a.get("/v1/accounts/bureau/remittances")["reviews"]]

    back_up_once(a)
    said = [pay()]
    first = a.get("/v1/accounts/firm/payments?key=may%2Fbruno")["id"]
    said.append(pay_out())
    restore_site(a)
    a.must("token", "reset")
    said += ["restore", pay(), pay_out()]
    a.must("restore", "--finish")
    said += ["finish", pay("--retry-failed"), pay_out()]
    taken = others()
    decide_all(a, "--charge")
    said += ["charge", pay("--retry-failed"), pay_out()]
    taken += others()
    return 200 not in taken and a.balance("firm") == 400, (
        f"expected nothing left to pay out; saw {said}, another clerk's takes get {taken}, and the firm has {a.balance('firm')}"
    )


run(case)
