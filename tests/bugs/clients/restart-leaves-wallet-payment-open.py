"""The payer's node is restarted cleanly while a payment to a wallet address waits for its connector. It then completes.

In the control the node is not restarted.
"""

import signal

from frame import run
from operators import Network, need, within
from outside import reject, wallet_behind_a_peer


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, wallet = wallet_behind_a_peer(net)
    wallet.refusal = lambda *_: reject("T01", "the wallet is away")
    order = {"key": "rent", "to": wallet.address, "amount": "20", "mode": "auto", "timeout_s": 120}
    need("a pending payment", lambda: a.api("POST", "/v1/accounts/main/payments?wait_s=1", order)[0] == 202)
    if not control:
        a.stop(signal.SIGTERM)
        a.start()
    del wallet.refusal
    need("its end", lambda: a.get("/v1/accounts/main/payments/rent")["state"] == "complete", 90)
    a.api("POST", "/v1/accounts/main/payments", order)
    held = within(20, lambda: wallet.completed)
    return held, f"expected the wallet to be told of {sum(wallet.got.values())}; saw {len(wallet.completed)} completed"


run(case)
