"""After a receiver's short hang, a batch's payments stay pending for minutes, and hold up another customer's payment.

a - b - c. c hangs as a batch of 8,000 payments leaves a, and is restarted 8 s later. Just before the batch, another
customer of a pays c with a timeout of 25 s. With --control the batch has 100 payments.
"""

import json
import signal
import sys
import time

from operators import Node, need, network, within
from spare_cores import await_spare_cores


def batch(c: Node, prefix: str, count: int) -> bytes:
    orders = [{"key": f"{prefix}{n}", "to": c.address, "amount": "0.25", "timeout_s": 5} for n in range(count)]
    return "".join(json.dumps(order) + "\n" for order in orders).encode()


def pending(a: Node) -> int:
    return a.get("/v1/status")["pending_payments"]


def case() -> None:
    with network() as net:
        a, _, c = net.line(3, "100000 USD", "10000 USD")
        need("a payment", lambda: a.pay(a.open_account("other", "USD"), "100").complete)
        # On a full machine a node lets no batch begin at once.
        await_spare_cores(a, 240)
        need("a payment to c", lambda: a.pay(c.address, "1").complete)
        wages = batch(c, "wage", 100 if "--control" in sys.argv else 8000)
        c.process.send_signal(signal.SIGSTOP)
        order = {"key": "rent", "to": c.address, "amount": "50", "timeout_s": 25}
        a.api("POST", "/v1/accounts/other/payments?wait_s=0", order)
        a.request("POST", "/v1/accounts/main/batches?wait_s=8", wages)
        before = pending(a)
        if before < 1800 and "--control" not in sys.argv:
            print(f"set-up failed: only {before} payments had left before a noticed the silence")
            return
        c.restart()
        back = time.monotonic()
        if not within(20, lambda: a.pay(c.address, "1").complete):
            print("expected: a new payment completes once c answers; seen: none in 20 s")
            sys.exit(1)
        within(25, lambda: not pending(a))
        left, waited, rent = pending(a), time.monotonic() - back, a.get("/v1/accounts/other/payments/rent")
        print(
            f"expected: nothing pending once c answers, and the other customer's payment complete; seen: {left} of {before} "
            f"pending {waited:.0f} s after c was back, {a.balance(field='reserved')} USD reserved; "
            f"the other's payment is {rent['state']} after {rent['attempts']} attempts"
        )
        sys.exit(1 if left or rent["state"] != "complete" else 0)


# The batch races a's doubts about the route. Only the set-up is tried again, and the first that succeeds is judged.
for _ in range(8):
    case()
sys.exit(2)
