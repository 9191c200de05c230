"""A request about a credit that has moved to the store is approved while that is down. It must be refused, and still wait."""

from approvers import require_approval, waiting
from frame import run
from long_history import move_to_store
from operators import Network, within


def case(net: Network, _control: bool) -> tuple[bool, str]:
    a, away = net.node("a", net.hub("york", "USD:2"), "1000 USD"), net.folder / "away"
    a.insist("POST", "/v1/accounts/main/credits", {"key": "slip", "amount": "5"})
    store = move_to_store(a)
    token, before = require_approval(a), a.balance()
    a.insist("POST", "/v1/accounts/main/credits/slip/reversal")
    approve = ("approve", waiting(a), "--token", token)
    store.rename(away)
    a.restart()
    refusal = a.run(*approve)
    if within(2, lambda: a.process.poll() is not None) or refusal.code == 0:
        return False, f"expected a refusal from a node that goes on; saw {refusal}, and the exit {a.process.poll()}"
    away.rename(store)
    is_approved = within(10, lambda: a.run(*approve).code == 0)
    return is_approved and a.balance() == before - 5, f"expected a reversal of 5; saw {before - a.balance()}"


run(case)
