"""A payment with no payee goes back to its sender. Its receiver is restored from an earlier copy of its store.

The control restores from the store itself.
"""

import shutil
import time

from frame import run
from operators import Network, need
from releases import PAYMENTS, open_bureau
from restores import destroy, has_hub


def case(net: Network, control: bool) -> tuple[bool, str]:
    sender, receiver = net.line(2)
    order = {"key": "k", "to": open_bureau(receiver), "amount": "20", "mode": "atomic"}
    sender.api("POST", f"{PAYMENTS}?wait_s=9", order)

    def clerk(*words: str):
        return receiver.run("remittance", *words, "--account", "bureau")

    held = clerk("list", "--json").json()[0]["id"]
    receiver.must("backup", "set", net.folder / "store")
    time.sleep(7)  # The backup shows that the hub keeps a count.
    receiver.stop()
    shutil.copytree(net.folder / "store", net.folder / "copy")
    receiver.start()
    need("the hub", lambda: has_hub(receiver), 60)
    clerk("return", held, "--reason", "unknown")
    need("the return", lambda: sender.balance() == 10000)
    destroy(receiver)
    receiver.must("backup", "set", net.folder / ("store" if control else "copy"))
    receiver.must("restore")
    receiver.start()
    need("the hub", lambda: has_hub(receiver), 60)
    time.sleep(2)
    receiver.must("restore", "--finish")
    time.sleep(3)
    taken = clerk("take", held, "--key", "till-2")
    is_paid = taken.code == 0 and clerk("paid-out", held, "--reference", "cash").code == 0
    return not is_paid, f"expected a refusal or a review, since the sender has its 20 back; saw paid out: {is_paid}"


run(case)
