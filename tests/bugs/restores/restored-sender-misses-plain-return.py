"""An atomic payment that names no payee is returned in its sender's lost window. In the control it names one."""

from firm import CONTROL, must, open_account, pay, run
from operators import carries, need, within
from restores import back_up_once, restore_site


def case(net):
    a, b = net.line(2)
    to, _ = open_account(b, "bureau")
    b.must("account", "pays-out", "bureau")
    paid = pay(a, "main", "k", to, "100", mode="atomic", **({"payee": {"name": "Bruno"}} if CONTROL else {}))

    def outcome():
        return a.get("/v1/accounts/main/payments/k")["outcome"]

    back_up_once(a)
    must(b, "POST", f"/v1/accounts/bureau/remittances/{paid['id']}/returned", {"reason": "no"})
    need("the return", lambda: outcome() == "back")
    restore_site(a)
    a.must("token", "reset")
    need("the link", lambda: carries(a, b), 60)
    a.must("restore", "--finish")
    return (
        within(40, lambda: outcome() != "arrived"),
        "the sender to hear of the return",
        f"the outcome {outcome()}, {len(a.get('/v1/returns')['payments'])} listed returns, and a balance of {a.balance()}",
    )


run(case)
