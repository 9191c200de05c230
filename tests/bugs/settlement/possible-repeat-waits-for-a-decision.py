"""A hub loses two deposits of 50 that a node booked before its upgrade. One is repeated, and a new one of 50 comes.

Both are held. The operator returns the repeat, which sends nothing back, and releases the other. The second lost
deposit stays listed. With --control the node runs this release from the start, and holds neither.
"""

from operators import Network, need, within
from restores import has_hub, node_of_last_release, restore, save, start_accepting_loss, upgrade
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    a = node_of_last_release(hub, "a", "100 USD", CONTROL)

    def deposit(*keys: str) -> None:
        for key in keys:
            hub.must("ledger", "deposit", a.invite, "50", "USD", "--customer", "main", "--key", key)

    save(hub, "old")
    hub.start()
    deposit("first", "second")
    need("the credits", lambda: a.balance() == 200)
    upgrade(a)
    restore(hub, "old")
    start_accepting_loss(hub)
    need("the node to rejoin", lambda: has_hub(a))
    deposit("first", "new")
    for review, decision in zip(a.must("review", "list", "--json").json(), ("return", "release"), strict=False):
        a.must("review", decision, review["id"], "--account", "main")
    a.restart()

    def money() -> list[str]:
        account = a.get("/v1/status")["hub_accounts"][0]
        return [str(a.balance()), account["available"], account.get("to_make_good")]

    is_right = (
        within(5, lambda: money() == ["250.00", "200.00", "50.00"]) and "50.00 USD@york less" in a.run("status").out
    )
    return is_right, "250 for the customer, 200 at the hub, and 50 to make good", str(money())


run(case)
