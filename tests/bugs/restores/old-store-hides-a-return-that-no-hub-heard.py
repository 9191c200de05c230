"""A payment with no payee goes back to its sender while the hub is down. Its receiver is lost before the hub is back, and
is restored from an earlier copy of its store. The control restores from the store itself.
"""

import shutil
import time

from frame import run
from operators import Network, carries, need
from releases import PAYMENTS, open_bureau
from restores import destroy, has_hub


def case(net: Network, control: bool) -> tuple[bool, str]:
    sender, receiver = net.line(2)
    order = {"key": "k", "to": open_bureau(receiver), "amount": "20", "mode": "atomic"}
    sender.api("POST", f"{PAYMENTS}?wait_s=9", order)

    def clerk(*words: str):
        return receiver.run("remittance", *words, "--account", "bureau")

    need("the way back", lambda: receiver.pay(sender.address, "50").complete)
    held = clerk("list", "--json").json()[0]["id"]
    receiver.must("backup", "set", net.folder / "store")
    time.sleep(7)  # The backup has the receiver's account at the hub.
    receiver.stop()
    shutil.copytree(net.folder / "store", net.folder / "copy")
    receiver.start()
    need("the hub", lambda: has_hub(receiver) and carries(receiver, sender), 60)
    time.sleep(2)
    before = sender.balance()
    net.main_hub.stop()
    clerk("return", held, "--reason", "unknown")
    need("the return", lambda: sender.balance() == before + 20, 60)
    destroy(receiver)
    net.main_hub.start()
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
