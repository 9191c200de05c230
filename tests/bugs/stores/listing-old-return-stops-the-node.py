"""With retention and the store down, `tallow returns` stops the node if an abandoned payment still awaits its return.

The control leaves the store up.
"""

import signal
import time
from decimal import Decimal

from frame import run
from long_history import move_to_store
from operators import Network, need, within
from remitting import Remitting


def case(net: Network, control: bool) -> tuple[bool, str]:
    it = Remitting(net)
    sender, path = it.sender, "/v1/accounts/amina/payments/rent"
    it.send("rent", "2000", wait_s=0, timeout_s=3, packet="0.025")
    need("a first piece", lambda: Decimal(it.read("rent")["sent"]) > 0)
    it.receiver.process.send_signal(signal.SIGSTOP)
    need("its abandoning", lambda: sender.api("POST", f"{path}/abandon?doubt=charge")[0] == 200, 60)
    it.way.feed.prices = '{"KES": "0.00765"}'
    time.sleep(2)
    it.receiver.process.send_signal(signal.SIGCONT)
    need("a return that the new price holds up", lambda: sender.get("/v1/returns")["payments"], 90)
    store = move_to_store(sender)
    need("the return to be still awaited", lambda: sender.get("/v1/status")["awaited_returns"] == 1, 0)
    sender.restart()
    if not control:
        store.rename(net.folder / "away")
    need("a new payment", lambda: sender.pay(it.receiver.address, "1").complete)

    listed = sender.run("returns")
    has_stopped = within(10, lambda: sender.process.poll() is not None)
    said = " ".join(sender.log.read_text().splitlines()[-3:-1]) * has_stopped
    return not has_stopped, (
        f"expected a list or a 503 from a node that goes on; `returns` exited with {listed.code}, "
        f"and the node with {sender.process.poll()}: {said[:300]}"
    )


run(case)
