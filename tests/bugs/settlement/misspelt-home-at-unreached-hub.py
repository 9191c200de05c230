"""A node that has never reached its hub opens an account in an asset that the hub does not keep, and credits it.

With --control the hub is up, and the account or the credit is refused.
"""

import time

from frame import run
from operators import Network, Node


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a = Node(net, "a", "init", "a", "--hub", hub.invite, "--asset", "USD")
    if not control:
        hub.stop()
    a.start()
    time.sleep(1)
    status, _ = a.api("PUT", "/v1/accounts/shop", {"method": "UDS@york"})
    if status < 300:
        status, _ = a.api("POST", "/v1/accounts/shop/credits", {"key": "cash", "amount": "50"})
    return status >= 300, f"expected a credit in UDS to be refused; seen: {status}"


run(case)
