"""The first pieces of a payment arrive, but the answers are lost, and the operator settles it while the receiver is away.

In the control the sender has heard of one piece.
"""

import signal
import time
from decimal import Decimal

from firm import must
from frame import run
from operators import Network, await_departure, need, within

PAYMENTS = "/v1/accounts/main/payments"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b, c = net.line(3)
    to = c.open_account("shop", "USD")
    need("a payment", lambda: a.pay(c.address, "1").complete)
    net.main_hub.process.send_signal(signal.SIGSTOP)
    if not control:
        c.process.send_signal(signal.SIGSTOP)
    must(a, "POST", f"{PAYMENTS}?wait_s=0", {"key": "k", "to": to, "amount": "3000", "mode": "auto", "timeout_s": 9})
    if control:
        need("a dry hold", lambda: Decimal((it := a.get(f"{PAYMENTS}/k"))["sent"]) > 900 and it["failure"])
    else:
        await_departure([a, b, c])
        time.sleep(0.3)
    b.stop()
    c.process.send_signal(signal.SIGCONT)
    need("pieces", lambda: c.balance("shop") > 0)
    need("the charge", lambda: a.api("POST", f"{PAYMENTS}/k/abandon?doubt=charge")[0] == 200, 60)
    ended = a.get(f"{PAYMENTS}/k")
    net.main_hub.process.send_signal(signal.SIGCONT)
    b.start()
    need("the way", lambda: a.pay(c.address, "1").complete, 60)
    receipt = f"/v1/accounts/shop/receipts/{ended['id']}"
    is_closed = within(70, lambda: c.get(receipt)["closed"])
    return is_closed, (
        f"expected the receipt of an ended payment, charged {ended['sent']}, to close; "
        f"saw {c.get(receipt)['delivered']} delivered and closed={is_closed}"
    )


run(case)
