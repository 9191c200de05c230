"""On a drained node, a payment that has sent nothing stays pending past its timeout, until the next start.

It waits for a receiver that is down, with a timeout of 3 s. With --control the node is not drained.
"""

from frame import run
from operators import Network, need, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    b.stop()
    need("the link to go", lambda: not a.peers()["b"]["up"])
    a.insist(
        "POST", "/v1/accounts/main/payments?wait_s=0", {"key": "k", "to": b.address, "amount": "5", "timeout_s": 3}
    )
    if not control:
        a.api("POST", "/v1/drain")
    payment = lambda: a.get("/v1/accounts/main/payments/k")
    has_ended = within(20, lambda: payment()["state"] != "pending")
    end, reserved = payment(), a.balance(field="reserved")
    return has_ended, f"{end['state']}, after {end['attempts']} attempts, reserved {reserved}"


run(case)
