"""A restart sends a frozen account's payment anew, though its only bundle had expired before the freeze.

The receiver's node hangs and dies without reading the bundle, which expires. The account is frozen. Later the payer's
node is restarted cleanly, and the receiver's is back. --control brings the receiver back without that restart.
With --close the account is closed instead of frozen.
"""

import signal
import sys
import time

from firm import CONTROL, must, open_account, run
from operators import need


def case(net):
    a, b = net.line(2)
    _, token = open_account(a, "amina", "300")
    before, path = b.balance(), "/v1/accounts/amina/payments"
    b.process.send_signal(signal.SIGSTOP)
    must(a, "POST", f"{path}?wait_s=1", {"key": "k", "to": b.address, "amount": "300", "timeout_s": 600}, token)
    b.stop()
    need("the bundle to expire", lambda: a.get("/v1/status")["bundles_in_flight"] == 0)
    if "--close" in sys.argv:
        must(a, "DELETE", "/v1/accounts/amina")
    else:
        must(a, "PUT", "/v1/accounts/amina/freeze", {"frozen": True})
    time.sleep(20)
    print("20 s later:", {field: a.get(f"{path}/k")[field] for field in ("state", "sent", "attempts", "failure")})

    if not CONTROL:
        a.stop(signal.SIGTERM)
    b.start()
    if not CONTROL:
        a.start()
    need("the payment to end", lambda: a.get(f"{path}/k")["state"] != "pending", 60)
    payment, account = a.get(f"{path}/k"), a.get("/v1/accounts/amina")
    seen = f"{payment['state']}: {a.balance('amina')} USD left with frozen = {account['frozen']}, closed = {account['closed']}"
    return (
        a.balance("amina") == 300,
        "failed, with all 300 USD kept",
        f"{seen}, and the receiver got {b.balance() - before}",
    )


run(case)
