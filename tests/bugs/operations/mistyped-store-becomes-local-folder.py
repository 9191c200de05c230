"""`backup set` takes a mistyped bucket or a remote path for a folder of this machine, and says that all is backed up."""

import os

from frame import run
from operators import Network


def case(net: Network, _control: bool) -> tuple[bool, str]:
    hub, store = net.hub("york", "USD:2"), net.folder / "the store"
    os.chdir(hub.folder)
    slips = ["s3:/acme/tallow", "acme/tallow", "arn:aws:s3:::acme", "me@nas:/srv", "~/nas", f"{hub.folder}/data/backup"]
    taken = [slip for slip in slips if "the store is wrong" not in hub.run("backup", "set", slip).err]
    # As from a file of variables that was saved on Windows.
    hub.must("backup", "set", f"{store}\r")
    return not taken and store.exists(), f"expected no slip to be taken; saw {taken}, and the store: {store.exists()}"


run(case)
