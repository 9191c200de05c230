"""With retention on, a store that is emptied or replaced gets all that the disk has, and the node says what is gone.

With --dropped, the oldest rows have left the disk, and the store is replaced. They are made again of the archive.
With --released, 7ee4699c has dropped that too, and the store is lost before the upgrade.
"""

import shutil
import sys

from frame import run
from long_history import PAYMENTS, order, pay_all, share_on_disk
from mock_s3 import backup_of
from operators import Clock, Network, need, within
from releases import on_released, upgrade
from restores import restore_site

COUNT = 18_000
IS_GONE = "--released" in sys.argv
IS_DROPPED = IS_GONE or "--dropped" in sys.argv


def case(net: Network, _control: bool) -> tuple[bool, str]:
    with on_released(net, not IS_GONE):
        a, store = net.node("a", net.hub("york", "USD:2"), "1000 USD"), net.folder / "store"
        to, data = a.open_account("shop", "USD"), a.folder / "data"
        first = net.folder / "first" if IS_DROPPED else store
        # Its first few rows are old, or no disk would drop anything.
        Clock(a).set_ahead(31 * 86_400)
        a.restart()
        pay_all(a, to, range(COUNT))
        a.must("backup", "set", first)
        a.must("backup", "retain", "0" if IS_DROPPED else "30")
        need("an edition", lambda: backup_of(a)["stock"], 120)
        need("old rows to be dropped", lambda: not IS_DROPPED or share_on_disk(data / "history/rows") < 0.9, 120)
    if IS_GONE:
        # Or the upgraded node would fetch its rows back.
        first.rename(net.folder / "gone")
        upgrade(a)
        need("the upgrade", a.ready)
    pay_all(a, to, range(COUNT, COUNT + 1_000))

    edition = backup_of(a)["edition"]
    if IS_DROPPED:
        if not IS_GONE:
            first.rename(net.folder / "gone")
        a.must("backup", "set", store, "--old-store-is-lost")
    else:
        (store / a.key).rename(net.folder / "gone")

    def is_mended() -> bool:
        backup = backup_of(a)
        stock, is_new = backup["stock"], backup["edition"] != edition
        return bool(is_new and stock and bool(stock["archive_from"]) == IS_GONE and not stock["lacks_edition"])

    if not within(120, is_mended):
        return False, f"expected a whole backup; saw {a.run('backup', 'verify')}"
    seen = {
        "verify": (a.run("backup", "verify").code != 0) == IS_GONE,
        "status": ("neither in the store" in a.run("status").out) == IS_GONE,
    }
    restore_site(a)
    seen["recent"] = a.insist("POST", PAYMENTS, order(to, COUNT + 1))[0] == 200
    seen["oldest"] = a.insist("POST", PAYMENTS, order(to, 1))[0] == (503 if IS_GONE else 200)
    if IS_GONE:
        shutil.copytree(net.folder / f"gone/{a.key}/v1/rows", store / f"{a.key}/v1/rows", dirs_exist_ok=True)
        seen["put back"] = within(30, lambda: a.api("POST", PAYMENTS, order(to, 1))[0] == 200)
    seen["paid once"] = a.balance("shop") == (COUNT + 1_000) // 100
    seen["new"] = a.pay(to, "1", 30).complete
    return all(seen.values()), f"expected all to hold; saw {seen}"


run(case)
