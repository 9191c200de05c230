"""A rejection by 7ee4699c has moved to the store, which is away at the upgrade. Its key must not pay before the node
has read it, and the allowance must come back with the store. In the control the store stays.
"""

import itertools

from frame import run
from operators import Network, need
from releases import on_released, upgrade
from retained import move_history
from staffed import staff


def case(net: Network, control: bool) -> tuple[bool, str]:
    with on_released(net):
        a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
        shop = a.open_account("shop", "USD")
        tom, ann = staff(a)
        orders = [("pay", shop, "1", "USD", "--key", f"fraud{number}") for number in range(55)]
        ann.expect(0, "reject", *(tom.ask(*order) for order in orders))
        ann.expect(0, "approve", a.run("policy", "off").last_line.split()[-1])
        store, filler = move_history(a)
        a.must("policy", "set", "--move", "100 USD")
    away = store if control else store.rename(net.folder / "away")
    upgrade(a)
    need("the start", a.ready)
    early = tom.run(*orders[0]).code
    away.rename(store)
    keys = (f"probe{number}" for number in itertools.count())
    need("the allowance", lambda: tom.run("pay", filler, "0.01", "USD", "--key", next(keys)).code == 0, 90)
    late, paid = tom.run(*orders[1]).code, a.balance("shop")
    return early in (3, 7) and (late, paid) == (
        3,
        0,
    ), f"expected exits 3 or 7, 3, and 0 paid; saw {early}, {late}, {paid}"


run(case)
