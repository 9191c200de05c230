"""`restore` fails at a node whose data folder has everything, if the store has lost one segment.

The mirrors are lost, so the node needs a restore. The control deletes no segment.
"""

import shutil

from frame import run
from long_history import pay_all
from mock_s3 import await_points
from operators import Network
from restores import copies


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, store = net.node("a", net.hub("york", "USD:2"), "1000 USD"), net.folder / "store"
    pay_all(a, a.open_account("shop", "USD"), range(3000))
    a.must("backup", "set", store)
    await_points(a, 1)
    a.stop()
    a.stop_mirrors()
    for folder in copies(a)[1:]:
        shutil.rmtree(folder)
    if not control:
        min((store / a.key / "v1/history").iterdir()).unlink()
    plain = a.run("restore")
    older = a.run("restore", "--accept-older")
    return plain.code == 0, (
        f"expected the whole data folder to be kept; `restore` exits {plain.code}, and {older.code} with "
        f"--accept-older: {' '.join(plain.err.split())[:300]}"
    )


run(case)
