"""A maker is paused, all its copies are lost at once, and it is restored. The store never fails.

The control first waits until the backup has the pause.
"""

import shutil

from frame import run
from operators import Network, within
from restores import copies


def case(net: Network, control: bool) -> tuple[bool, str]:
    limits = {"USD": "50000", "KES": "5000000"}
    way = net.corridor("500 USD", "500000 KES", '{"KES": "0.008"}', position_limits=limits)
    maker = way.maker
    maker.must("backup", "set", net.folder / "store")
    maker.must("maker", "pause")
    if control:
        maker.must("account", "freeze", "main")
    maker.stop()
    maker.stop_mirrors()
    for folder in copies(maker):
        shutil.rmtree(folder)
    maker.must("restore")
    maker.start()
    swapped = within(15, lambda: way.pay("20", 2).complete)
    return not swapped, f"expected a pause to outlast a restore; saw a swap {'complete' if swapped else 'fail'}"


run(case)
