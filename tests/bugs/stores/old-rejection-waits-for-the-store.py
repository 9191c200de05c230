"""Under 7ee4699c two payments are rejected, and one of them is asked for again and paid. Its row moves to the store.

The store is away at the upgrade and at a restart. Once it is back, the paid key gives its payment, the other is closed,
and staff have their allowance. In the control the store stays.
"""

from frame import run
from mock_s3 import backup_of
from operators import Network, need, within
from releases import on_released, upgrade
from retained import move_history
from staffed import staff


def case(net: Network, control: bool) -> tuple[bool, str]:
    with on_released(net):
        a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
        shop = a.open_account("shop", "USD")
        paid, closed, new = (("pay", shop, "1", "USD", "--key", key) for key in ("paid", "closed", "new"))
        tom, ann = staff(a)
        for order in (paid, closed):
            ann.expect(0, "reject", tom.ask(*order))
        ann.expect(0, "approve", tom.ask(*paid))
        need("the payment", lambda: a.balance("shop") == 1)
        ann.expect(0, "approve", a.run("policy", "off").last_line.split()[-1])
        store, _ = move_history(a)
    away = store if control else net.folder / "away"
    store.rename(away)
    upgrade(a)
    if not within(20, a.ready):
        return False, "expected a start; saw none"
    a.restart()
    seen = [a.run(*closed).code]
    away.rename(store)
    need("the store", lambda: backup_of(a)["failure"] is None, 60)
    a.must("policy", "set", "--move", "99 USD")
    need("the old payment", lambda: tom.run(*paid).code == 0)
    a.restart()
    need("the old payment", lambda: tom.run(*paid).code == 0)
    a.restart()
    seen += [tom.run(*order).code for order in (paid, closed, new)]
    expected = [3, 0, 3, 0], 2
    return (seen, a.balance("shop")) == expected, f"expected {expected}; saw {seen, a.balance('shop')}"


run(case)
