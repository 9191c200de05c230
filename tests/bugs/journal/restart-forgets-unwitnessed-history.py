"""History that a node makes while its hub is down is never witnessed if the node restarts first.

The hub is down, a customer pays 400 to another on the same node, and the node is restarted cleanly. The hub comes back.
Ten seconds later the node's machine is put back to a snapshot. With --control the node is not restarted.
"""

import shutil
import signal
import time
import tomllib

from journal_rig import run
from operators import SetupError, need, within


def case(net, control):
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "1000 USD")
    shop = a.open_account("shop", "USD")
    time.sleep(2)
    a.stop()
    a.stop_mirrors()
    mirrors = [file.parent / tomllib.loads(file.read_text())["data"] for file in a.folder.glob("mirror-*/tallow.toml")]
    disks = [a.folder / "data", *mirrors]
    for number, disk in enumerate(disks):
        shutil.copytree(disk, net.folder / f"snapshot-{number}")
    a.start()
    need("the hub", lambda: a.get("/v1/books")[0]["reconciled"])
    time.sleep(2)
    hub.stop()
    print("first:", a.pay(shop, "400"))
    time.sleep(1.5)
    if not control:
        a.stop(signal.SIGTERM)
        a.start()
    hub.start()
    need("the hub", lambda: a.get("/v1/books")[0]["reconciled"])
    time.sleep(10)
    a.stop()
    a.stop_mirrors()
    for number, disk in enumerate(disks):
        shutil.rmtree(disk)
        shutil.copytree(net.folder / f"snapshot-{number}", disk)
    try:
        a.start()
    except SetupError:
        pass
    if within(8, lambda: a.process.poll() is not None):
        if "books are old" not in a.log.read_text():
            raise SetupError("it exited for another reason")
        return False, "expected a halt; seen: a halt"
    need("the hub", lambda: a.get("/v1/books")[0]["reconciled"])
    seen = f"the shop has {a.balance('shop')}, the payer {a.balance()}; paying 1000: {a.pay(shop, '1000')}"
    return True, f"expected a halt; seen: none, {seen}"


run(case)
