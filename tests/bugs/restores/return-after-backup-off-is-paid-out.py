"""A payment with no payee that went back after `backup off` is paid out after a restore. The control keeps the backup on."""

import time

from frame import run
from operators import Network, need
from releases import PAYMENTS, open_bureau
from restores import restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    sender, receiver = net.line(2)
    sender.api(
        "POST", f"{PAYMENTS}?wait_s=9", {"key": "k", "to": open_bureau(receiver), "amount": "20", "mode": "atomic"}
    )

    def clerk(*words):
        return receiver.run("remittance", *words, "--account", "bureau")

    held = clerk("list", "--json").json()[0]["id"]
    receiver.must("backup", "set", net.folder / "store")
    if not control:
        receiver.must("backup", "off")
    clerk("return", held, "--reason", "unknown")
    need("the return", lambda: sender.balance() == 10000)
    time.sleep(2)  # The hub has heard of `backup off`.
    restore_site(receiver)
    time.sleep(4)
    receiver.must("restore", "--finish")
    time.sleep(3)
    taken = clerk("take", held, "--key", "till-2")
    is_paid = taken.code == 0 and clerk("paid-out", held, "--reference", "cash").code == 0
    return not is_paid, f"expected a refusal or a review, since the sender has its 20 back; saw paid out: {is_paid}"


run(case)
