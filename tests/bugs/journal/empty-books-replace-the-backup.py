"""A hub that is started once between `init-hub` and `restore` is restored to its empty books, which replace the backup.

`restore` says that the data folder has all that the backup has. With --no-restore the operator only sets the store and
starts again. With --without-backup that option of `restore` is tried first, though no copy is left.
"""

import shutil
import sys

from frame import run
from operators import Network, within
from restores import back_up_once, copies, destroy


def case(net: Network, _control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    hub.must("ledger", "deposit", hub.key, "100", "USD")
    back_up_once(hub)
    destroy(hub)

    if "--without-backup" in sys.argv:
        hub.accept_loss()
    else:
        hub.start()
        hub.stop()
    hub.must("backup", "set", net.folder / "store")
    if not ("--without-backup" in sys.argv or "--no-restore" in sys.argv):
        hub.run("restore")
    hub.launch()
    is_refused = within(8, hub.process.poll) and "empty the data folder and every mirror" in hub.log.read_text()

    hub.stop()
    hub.stop_mirrors()
    for folder in copies(hub):
        shutil.rmtree(folder)
    hub.must("restore")
    hub.start()
    balances = [account["available"] for _, account in hub.must("ledger", "balances", "--json").json()]
    return is_refused and balances == ["100.00"], (
        f"expected a refused start, and then the deposit from the backup; saw refused: {is_refused}, and {balances}"
    )


run(case)
