"""The operator of a node of 0873548 has credited a failed withdrawal by hand, so the upgrade must not do it again.

With --control the credit is of another amount, and the operator gives the withdrawal back too.
"""

from frame import run
from operators import Network, Node, need, within
from programs import THIRD_RELEASE
from restores import decide, has_hub, reviews_of, upgrade, withdraw_cash


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub, newest = net.hub("york", "USD:2"), net.binary
    net.binary = THIRD_RELEASE
    a = Node(net, "a", "init", "a", "--hub", hub.invite, "--asset", "USD")
    a.start()
    net.binary = newest
    hub.deposit(a, "1000 USD")
    withdraw_cash(a, "300")
    hub.must("ledger", "fail", "1", "--reason", "closed")
    need("the money", lambda: (books := a.get("/v1/books")[0])["at_hub"] == "1000.00" and books["reconciled"])
    credit = {"key": "by-hand", "amount": "1" if control else "300"}
    need("the credit", lambda: a.api("POST", "/v1/accounts/main/credits", credit)[0] < 300)
    upgrade(a)

    def outcome() -> tuple[object, bool]:
        return a.balance(), "review list" in a.must("status").out

    if control:
        within(10, lambda: reviews_of(a, "cash"))
        decide(a, "cash", "return")
    wanted = (1001, False) if control else (1000, True)
    within(10, lambda: outcome() == wanted)
    a.restart()
    need("the hub", lambda: has_hub(a))
    return not within(3, lambda: outcome() != wanted), f"expected the balance and notice {wanted}; saw {outcome()}"


run(case)
