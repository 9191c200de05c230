"""Money leaves a frozen account: a restart sends again a bundle that had ended before the freeze.

b hangs and is killed, so a's bundle expires and never arrives. The account is then frozen. b comes back while a is
restarted. The payment must fail with nothing charged. The control does not restart a.
"""

import signal

from frame import run
from operators import need


def case(net, control):
    a, b = net.line(2)
    need("a first payment", lambda: a.pay(b.address, "1").complete)
    before = a.balance()
    b.process.send_signal(signal.SIGSTOP)
    order = {"key": "k", "to": b.address, "amount": "400", "timeout_s": 60}
    a.api("POST", "/v1/accounts/main/payments?wait_s=1", order)
    b.stop()
    payment = lambda: a.get("/v1/accounts/main/payments/k")
    need("the bundle to expire", lambda: "R00" in str(payment().get("attempt_log")))
    need("nothing in flight", lambda: a.lane(b)["flying_out"]["count"] == 0)
    a.must("account", "freeze", "main")
    need("the payment to be stopped", lambda: payment()["failure"]["code"] == "F00")
    if not control:
        a.stop()
    b.start()
    if not control:
        a.start()
    need("the payment to end", lambda: payment()["state"] != "pending", 40)
    left, frozen = before - a.balance(), a.get("/v1/accounts/main").get("frozen")
    return (
        left == 0,
        f"expected failed and nothing charged; saw {payment()['state']}, {left} USD left the account (frozen: {frozen})",
    )


run(case)
