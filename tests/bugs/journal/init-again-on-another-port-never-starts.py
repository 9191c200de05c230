"""A node whose folder is gone never starts after `tallow init` with its key and another port, though both local mirrors have its journal.

With --control the port is the same.
"""

import shutil

from journal_rig import run
from operators import SetupError


def case(net, control):
    a = net.node("a", net.hub("york", "USD:2"), "100 USD")
    a.stop()
    a.stop_mirrors()
    shutil.move(a.folder / "secret.key", net.folder)
    shutil.rmtree(a.folder)
    a.folder.mkdir()
    shutil.move(net.folder / "secret.key", a.folder)
    if not control:
        a.port = net.ports()
    a.init()
    try:
        a.start()
    except SetupError:
        return (
            True,
            f"expected a start; seen: {[line for line in a.log.read_text().splitlines() if 'waiting' in line][-1]}",
        )
    return a.balance() != 100, f"expected a start with 100; seen: {a.balance()}"


run(case)
