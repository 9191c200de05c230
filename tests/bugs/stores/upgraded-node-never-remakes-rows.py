"""A node that once used retention on 7ee4699c loses, with its store, even the history that it made after its upgrade.

All three of its archives have that history. The control runs the new program from the start, and so must make
its rows again. So does --new.
"""

import sys

from frame import run
from long_history import PAYMENTS, pay_all
from operators import Network, need, within
from releases import on_released, upgrade
from retained import COUNT, move_history


def case(net: Network, control: bool) -> tuple[bool, str]:
    control |= "--new" in sys.argv
    with on_released(net, control):
        a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
        store, to = move_history(a)
    upgrade(a)
    need("the upgrade", a.ready)
    rows = a.folder / "data/history/rows"
    pay_all(a, to, range(COUNT, COUNT + 3000))
    first_new = rows.stat().st_size
    pay_all(a, to, range(COUNT + 3000, 2 * COUNT + 3000))
    have_left = within(90, lambda: rows.stat().st_size - rows.stat().st_blocks * 512 > first_new + (4 << 20))
    is_explained = not control and "in the store alone" in a.must("status").out
    need("new rows to leave, or the status to say why they stay", lambda: have_left or is_explained, 0)
    store.rename(net.folder / "gone")
    a.must("backup", "set", net.folder / "new", "--old-store-is-lost")
    path = f"{PAYMENTS}/key-{COUNT + 1}."
    is_found = within(45, lambda: a.api("GET", path)[0] == 200)
    status = a.get("/v1/status")
    return is_found, (
        f"expected a payment from after the upgrade to be found; saw {a.api('GET', path)[0]}, with "
        f"{status['journal']['backup']['dropped_bytes']} bytes dropped from the archive, and {status['problems']}"
    )


run(case)
