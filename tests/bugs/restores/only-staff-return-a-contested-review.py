"""A restore makes a review of a remittance that was cancelled, and that a till has asked for. Neither the bureau's own token
nor one with only the role `payments` may return it as taken. One with the role `accounts` may.
"""

from at_home import restore_beside
from firm import call, must, open_account
from frame import run
from operators import Network, within
from releases import remittance
from restores import back_up_once


def case(net: Network, _control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    open_account(a, "amina", "20")
    to, own = open_account(a, "bureau")
    a.must("account", "pays-out", "bureau")
    clerk, manager = (
        a.must("token", "add", name, "--role", roles, "--json").json()["token"]
        for name, roles in (("clerk", "payments"), ("manager", "payments,accounts"))
    )
    id = must(a, "POST", "/v1/accounts/amina/payments", remittance("k", to))["id"]
    back_up_once(a)
    restore_beside(a, b)
    path = f"/v1/accounts/bureau/remittances/{id}"
    call(a, "POST", "/v1/accounts/amina/payments/k/cancel?wait_s=1")
    call(a, "POST", f"{path}/take", {"key": "till"})
    a.must("restore", "--finish")

    def give_back(token: str) -> int:
        return int(call(a, "POST", f"{path}/returned", {"reason": "cancelled", "state": "taken"}, token)[0])

    refused = [give_back(own), give_back(clerk)]
    is_back = within(30, lambda: give_back(manager) == 200 and a.balance("amina") == 20)
    return all(it in (400, 403) for it in refused) and is_back, (
        f"expected two refusals, and then the money back; saw {refused} and {a.balance('amina')}"
    )


run(case)
