"""A payment in pieces has nothing in doubt, and is abandoned with `charge` while its receiver is down. In the control that is up."""

import signal
import time
from decimal import Decimal

from firm import must
from frame import run
from operators import Network, need, within

PAYMENTS = "/v1/accounts/main/payments"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    net.main_hub.process.send_signal(signal.SIGSTOP)
    must(a, "POST", f"{PAYMENTS}?wait_s=0", {"key": "k", "to": b.address, "amount": "3000", "mode": "auto"})
    need("a dry hold", lambda: Decimal((it := a.get(f"{PAYMENTS}/k"))["sent"]) > 900 and it["failure"])
    # The last pieces that fit are still on their way.
    time.sleep(4)
    if not control:
        b.stop()
        need("the link to close", lambda: not a.peers()["b"]["up"])
    ended = must(a, "POST", f"{PAYMENTS}/k/abandon?doubt=charge")
    net.main_hub.process.send_signal(signal.SIGCONT)
    if not control:
        b.start()
    is_closed = within(45, lambda: b.get(f"/v1/accounts/main/receipts/{ended['id']}")["closed"])
    return is_closed, f"expected the receipt of a {ended['state']} payment to close; saw closed={is_closed}"


run(case)
