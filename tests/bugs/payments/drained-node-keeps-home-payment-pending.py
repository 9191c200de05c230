"""On a drained node, a payment to a full account of the same node stays `pending` past its timeout.

Its closing never leaves the node, but waited as others do. With --control the node is not drained.
"""

from firm import CONTROL, must, open_account, run
from operators import Network, within


def case(net: Network) -> tuple[bool, str, str]:
    node = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    full, _ = open_account(node, "full", ceiling="1")
    must(node, "POST", "/v1/accounts/main/payments?wait_s=1", {"key": "k", "to": full, "amount": "5", "timeout_s": 3})
    if not CONTROL:
        node.api("POST", "/v1/drain")
    has_failed = within(8, lambda: node.get("/v1/accounts/main/payments/k")["state"] == "failed")
    reserved = node.balance(field="reserved")
    return has_failed and reserved == 0, "`failed`, with nothing reserved", f"failed: {has_failed}; {reserved} reserved"


run(case)
