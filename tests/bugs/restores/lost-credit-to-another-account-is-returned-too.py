"""A restore loses a remittance, which becomes a review. The operator credits it with `--lost` to another account than the
one that it was sent to, and then returns the review to its sender. Both are accepted, so both ends have the money.

The control credits the account that it was sent to.
"""

from firm import call, open_account, pay
from frame import run
from operators import Network, carries, need, within
from restores import back_up_once, restore_site

PATH = "/v1/accounts/main/payments/k"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    bureau, _ = open_account(b, "bureau")
    open_account(b, "branch")
    b.must("account", "pays-out", "bureau")
    back_up_once(b)
    id = pay(a, "main", "k", bureau, "100", mode="atomic", payee={"name": "Bruno"})["id"]
    need("its status", lambda: a.get(PATH).get("status"))
    restore_site(b)
    b.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a), 60)
    b.must("restore", "--finish")
    need("the review", lambda: call(a, "POST", f"{PATH}/refresh") and b.get("/v1/reviews")["reviews"])
    account = "bureau" if control else "branch"
    credited = b.run("deposit", "100", "USD", "--account", account, "--key", "lost-1", "--lost", id).code
    returned = b.run("review", "return", id, "--account", "_node").code
    within(15, lambda: a.balance() == 10000)
    return a.balance() + b.balance(account) == 10000, (
        f"expected the 100 at one end; saw exits {credited} and {returned}, the sender with {a.balance()}, "
        f"and {account} with {b.balance(account)}"
    )


run(case)
