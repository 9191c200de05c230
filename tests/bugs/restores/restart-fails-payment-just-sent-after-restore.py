"""A payment that `restore --send` has given a new timeout loses it at a restart, and fails at once.

The connector is away for the first 2 s of the payment's 15. The control does not restart.
"""

import time

from frame import run
from operators import Network, need
from outside import reject, wallet_behind_a_peer
from unbacked import PAYMENTS, lost_window

TIMEOUT_S = 15


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, wallet = wallet_behind_a_peer(net)
    with lost_window(a):
        pass
    order = {"key": "new", "to": wallet.address, "amount": "3", "mode": "auto", "timeout_s": TIMEOUT_S}
    a.insist("POST", f"{PAYMENTS}?wait_s=0", order)
    time.sleep(TIMEOUT_S + 1)
    a.must("restore", "--finish")
    file = net.folder / "list"
    file.write_text(a.must("restore", "--undecided").out)
    answer, wallet.answer = wallet.answer, lambda _: reject("T01")
    a.must("restore", "--send", file)
    sent_at = time.time()
    if not control:
        a.restart()
    time.sleep(2)
    wallet.answer = answer
    need("its end", lambda: a.get(f"{PAYMENTS}/new")["state"] != "pending", 40)
    end = a.get(f"{PAYMENTS}/new")
    took = end["ended_at"] / 1000 - sent_at
    return end["state"] == "complete" or took > TIMEOUT_S - 1, (
        f"expected it to be tried for {TIMEOUT_S} s; it was {end['state']} {took:.1f} s after `--send`"
    )


run(case)
