"""A node that used retention on 7ee4699c fetches no rows back after its upgrade, and loses them with its store.

CHANGELOG.md says that it "fetches back all its rows". The control runs the new program from the start.
"""

from frame import run
from long_history import PAYMENTS, share_on_disk
from operators import Network, need, within
from releases import on_released, upgrade
from retained import move_history


def case(net: Network, control: bool) -> tuple[bool, str]:
    with on_released(net, control):
        a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
        store, _ = move_history(a)
    upgrade(a)
    need("the upgrade", a.ready)
    rows = a.folder / "data/history/rows"
    within(0 if control else 45, lambda: share_on_disk(rows) > 0.99)
    share = share_on_disk(rows)
    store.rename(net.folder / "gone")
    a.must("backup", "set", net.folder / "new", "--old-store-is-lost")
    path = f"{PAYMENTS}/key-5."
    return within(60, lambda: a.api("GET", path)[0] == 200), (
        f"expected an old payment to outlast the store; saw {share:.0%} of the rows on the disk before its loss, and "
        f"then {a.api('GET', path)[0]}, with {a.get('/v1/status')['problems']}"
    )


run(case)
