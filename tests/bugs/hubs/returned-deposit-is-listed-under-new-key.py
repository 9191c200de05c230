"""After a hub's restore, a sent-back deposit that the operator has repaid is listed again under another `key`.

The guide says that a withdrawal which is listed again keeps its key. With --control it is a customer's withdrawal.
"""

from frame import run
from operators import Network, need
from restores import back_up_once, has_hub, restore_site, withdraw_cash


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "1000 USD")
    back_up_once(hub)

    def pay() -> str:
        if control:
            withdraw_cash(a, "300")
        else:
            hub.run("ledger", "deposit", a.invite, "300", "USD", "--customer", "nobody", "--key", "wire")
        need("the list", lambda: "300.00" in hub.run("ledger", "withdrawals").out, 90)
        [row] = hub.must("ledger", "withdrawals", "--json").json()
        hub.must("ledger", "confirm", str(row["number"]), "--reference", "bank")
        return str(row["key"])

    first = pay()
    restore_site(hub)
    need("the hub", lambda: has_hub(a) and hub.run("ledger", "balances").code == 0, 90)
    second = pay()
    return first == second, f"expected the key {first} again; saw {second}"


run(case)
