"""With retention on, old rows leave the disk, and are still found by key, search and statement.

That must hold while the store is away, after a start on an empty disk, and after the site is restored. Then all of it is
fetched back, and the store is given up. With --released, 7ee4699c moves the history, and drops it from every archive too.
"""

import shutil
import sys
from decimal import Decimal

from frame import run
from long_history import PAYER, PAYMENTS, order, pay_all, share_on_disk
from operators import Network, Node, need, within
from releases import on_released, upgrade
from restores import copies, restore_site

COUNT = 36_000
IS_RELEASED = "--released" in sys.argv


def reading(node: Node, to: str) -> tuple:
    """It repeats some keys too."""
    pay_all(node, to, range(0, COUNT, 37))
    first = node.get(f"{PAYMENTS}/key-0.")
    until = first["ended_at"] + 1
    found = node.get(f"/v1/accounts/main/history?reference=key-0.&until={until}")["entries"]
    return first, found, node.get(f"/v1/accounts/main/statement?until={until}"), node.balance("shop")


def case(net: Network, _control: bool) -> tuple[bool, str]:
    with on_released(net, not IS_RELEASED):
        a, store = net.node("a", net.hub("york", "USD:2"), "1000 USD"), net.folder / "store"
        to, data = a.open_account("shop", "USD"), a.folder / "data"
        other = a.open_account("other", "USD")
        a.must("backup", "set", store)
        pay_all(a, to, range(COUNT))
        before = reading(a, to)
        for payment in [before[0], *(entry["sent"] for entry in before[1])]:
            payment.setdefault("outcome", "arrived")  # 7ee4699c has no such field.
        a.must("backup", "retain", "0")
        files = [data / "history/rows", *(folder / f"archive-{a.key}" for folder in copies(a))]
        need(
            "old history to be dropped",
            lambda: all(share_on_disk(file) < 0.5 for file in (files if IS_RELEASED else files[:1])),
            120,
        )

    def with_store() -> dict[str, bool]:
        return {"dropped": reading(a, to) == before, "kept": a.run("backup", "off").code != 0}

    # An upgraded node fetches its rows back as soon as it can, so its store is away from the start.
    seen = {} if IS_RELEASED else with_store()
    store.rename(net.folder / "away")
    if IS_RELEASED:
        upgrade(a)
        need("the upgrade", a.ready)
    a.restart()
    seen["new key"] = a.pay(other, "1", 30).complete
    seen["old key"] = a.insist("POST", PAYMENTS, order(to, 1))[0] == 503
    (net.folder / "away").rename(store)
    if IS_RELEASED:
        a.restart()
        seen |= with_store()

    a.stop()
    shutil.rmtree(data)
    a.start()
    seen["empty disk"] = reading(a, to) == before and within(
        60, lambda: share_on_disk(files[0]) > 0.99 if IS_RELEASED else share_on_disk(files[0]) < 0.5
    )
    need("a point of this run", lambda: a.get("/v1/status")["journal"]["backup"]["stored_at"], 60)
    restore_site(a)
    seen["restored"] = reading(a, to) == before
    seen["whole archives"] = within(60, lambda: all(share_on_disk(file) >= 1 for file in files[1:]))

    a.must("backup", "retain", "--off")
    a.stop()
    a.must("restore", "--whole-history")
    a.start()
    need("the store to be given up", lambda: a.run("backup", "off").code == 0, 60)
    store.rename(net.folder / "away")
    seen["fetched back"] = reading(a, to) == before and a.get(f"{PAYMENTS}/key-1.")["order"]["payer"] == PAYER
    seen["paid once"] = a.balance("shop") == COUNT * Decimal("0.01")
    return all(seen.values()), f"expected all to hold; saw {seen}"


run(case)
