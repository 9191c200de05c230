"""The operator makes 2,000 payments of a cent under the keys refund:ID:1 to refund:ID:2000, and then refunds that receipt.
The node must go on answering others. In the control the payments have other keys.
"""

import threading
import time

from frame import run
from operators import Network, need

COUNT = 2000


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    other = b.open_account("other", "USD")
    a.must("pay", b.address, "100", "USD", "--key", "order", "--refundable")
    receipt = a.get("/v1/accounts/main/payments?key=order")["id"]
    stem = "other" if control else f"refund:{receipt}"
    for number in range(1, COUNT + 1):
        order = {"key": f"{stem}:{number}", "to": other, "amount": "0.01"}
        need("a payment", lambda: b.api("POST", "/v1/accounts/main/payments", order)[0] == 200, 0)
    refund = threading.Thread(target=lambda: b.run("refund", receipt))
    refund.start()
    time.sleep(0.5)
    began = time.monotonic()
    paid = a.pay(other, "1")
    need("an answer", lambda: b.run("status").code == 0, 120)
    took = time.monotonic() - began
    refund.join()
    return (
        paid.complete and took < 3,
        f"expected another's payment within 3 s; saw {paid} after {took:.1f} s; exit {b.process.poll()}",
    )


run(case)
