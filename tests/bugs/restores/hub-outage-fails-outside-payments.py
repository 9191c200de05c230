"""A node whose store works, and which was never restored, pays a wallet on a funded lane while its hub is down.

With --pause the hub is frozen. In the control the hub stays up.
"""

import signal
import sys
import time

from frame import run
from operators import Network, need
from outside import pay, told, wallet_behind_a_peer


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, wallet = wallet_behind_a_peer(net)
    a.must("backup", "set", net.folder / "store")
    times = []
    for key in range(8):
        began = time.monotonic()
        need("a payment", lambda: pay(a, f"k{key}", to=wallet.address, amount="1")["state"] == "complete")
        times.append(round(time.monotonic() - began, 2))
    print("seconds with the hub up:", times)
    if not control:
        net.main_hub.process.send_signal(signal.SIGSTOP if "--pause" in sys.argv else signal.SIGKILL)
    began = time.monotonic()
    payment = pay(a, "rent", to=wallet.address, amount="40", timeout_s=20)
    need("its end", lambda: a.get("/v1/accounts/main/payments/rent")["state"] != "pending", 60)
    payment = a.get("/v1/accounts/main/payments/rent")
    return payment[
        "state"
    ] == "complete", f"expected it to go on the hold; saw {told(payment)} after {time.monotonic() - began:.1f} s"


run(case)
