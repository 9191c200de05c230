"""The only store of old history is left only for a sound copy, or once every mirror has that history again.

Release 7ee4699c moves the history, since only that leaves the store with the only copy.
"""

import os
import shutil

from frame import run
from long_history import PAYMENTS, order, pay_all, share_on_disk
from operators import Network, need, within
from releases import on_released, upgrade
from restores import copies

COUNT = 18_000


def case(net: Network, _control: bool) -> tuple[bool, str]:
    with on_released(net):
        a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
        store, copy, away = (net.folder / name for name in ["store", "copy", "away"])
        to, archives = a.open_account("shop", "USD"), [folder / f"archive-{a.key}" for folder in copies(a)]
        pay_all(a, to, range(COUNT))
        a.must("backup", "set", store)
        a.must("backup", "retain", "0")
        need("every disk to drop old history", lambda: all(share_on_disk(file) < 0.9 for file in archives), 120)
    upgrade(a)
    need("the upgrade", a.ready)
    a.must("backup", "retain", "--off")
    a.restart()
    need("a point of this run", lambda: a.get("/v1/status")["journal"]["backup"]["stored_at"], 60)

    a.stop()
    store.rename(away)
    seen = {"empty store": a.run("backup", "set", copy).code != 0}
    for folder in ["rows", "index", "history"]:
        shutil.copytree(away, copy, dirs_exist_ok=True)
        for file in copy.glob(f"*/v1/{folder}/*"):
            os.truncate(file, file.stat().st_size - 1)
        seen[f"short {folder}"] = a.run("backup", "set", copy).code != 0
    a.start()
    seen["while it runs"] = a.run("backup", "set", copy).code != 0
    shutil.copytree(away, copy, dirs_exist_ok=True)
    a.must("backup", "set", copy)

    a.stop()
    a.must("restore", "--whole-history")
    a.start()
    a.must("restore", "--finish")
    shutil.rmtree(copy.rename(net.folder / "gone"))
    need("the store to be given up", lambda: a.run("backup", "off").code == 0, 120)
    seen["refilled"] = all(share_on_disk(file) >= 1 for file in archives)
    a.stop()
    shutil.rmtree(a.folder / "data")
    a.launch()
    is_found = within(90, lambda: a.api("POST", PAYMENTS, order(to, 1))[0] == 200)
    seen["lost disk"] = is_found and a.balance("shop") == COUNT // 100
    return all(seen.values()), f"expected all to hold; saw {seen}"


run(case)
