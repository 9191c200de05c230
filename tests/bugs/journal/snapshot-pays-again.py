"""A node whose machine is put back to a snapshot pays the same money again, and never halts, though its hub is up.

Node a has the default mirrors, on its own machine, and all its 1,000 are in b's hold. After the snapshot its customer
pays b 400, and b captures them. The machine is put back. The hub shows 400 captured where a owes
nothing, but a is ready, shows 1,000 again, and lets the customer spend the 400 again.
With --control only the node's disk goes back.
"""

import shutil
import time
import tomllib
from decimal import Decimal

from journal_rig import run
from operators import SetupError, need, within


def case(net, control):
    a, b = net.line(2, money="1000 USD", hold="1000 USD")
    need("the whole hold", lambda: Decimal(a.lane(b)["sendable"]) == 1000)
    time.sleep(2)
    a.stop()
    a.stop_mirrors()
    mirrors = [file.parent / tomllib.loads(file.read_text())["data"] for file in a.folder.glob("mirror-*/tallow.toml")]
    disks = [a.folder / "data", *([] if control else mirrors)]
    for number, disk in enumerate(disks):
        shutil.copytree(disk, net.folder / f"snapshot-{number}")
    a.start()
    need("a route", lambda: a.quote(b.address, "1"))
    print("first:", a.pay(b.address, "400"))
    need("b to capture", lambda: Decimal(a.lane(b)["counters"]["hold_out"]["captured"]) == 400, 30)

    a.stop()
    a.stop_mirrors()
    for number, disk in enumerate(disks):
        shutil.rmtree(disk)
        shutil.copytree(net.folder / f"snapshot-{number}", disk)
    try:
        a.start()
    except SetupError:
        if a.process.poll() is None or "these books are old" not in a.log.read_text():
            raise
        return False, "expected a halt; seen: a halt before it served"
    need("the hub", lambda: a.process.poll() is not None or a.get("/v1/books")[0]["reconciled"])
    if a.process.poll() is not None:
        return False, "expected a halt; seen: a halt"
    need("a route", lambda: a.quote(b.address, "1"))
    print("after the hub has answered:", f"balance {a.balance()}, loss {a.lane(b)['loss']}")
    print("second:", a.pay(b.address, "400"))
    if within(15, lambda: a.process.poll() is not None):
        return False, "expected a halt; seen: a halt"
    got, left = b.balance() - 1000, a.balance()
    return (
        got + left != 1000,
        f"expected a halt, or 1000 in all; seen: no halt, b got {got}, and a's customer has {left}",
    )


run(case)
