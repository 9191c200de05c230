"""After a restart while its hub is down, a node opens an account in an asset that the hub does not keep, and credits it.

With --control the hub is up, and the account is refused.
"""

from frame import run
from operators import Network, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "100 USD")
    if not control:
        hub.stop()
        a.restart()
    status, _ = a.api("PUT", "/v1/accounts/shop", {"method": "UDS@york"})
    if status < 300:
        status, _ = a.api("POST", "/v1/accounts/shop/credits", {"key": "cash", "amount": "50"})
    if status >= 300:
        return True, f"expected: refused; seen: {status}"

    def payout() -> object:
        return a.api("POST", "/v1/accounts/shop/withdrawals", {"key": "out", "amount": "50"})[1]["state"]

    payout()
    hub.start()
    within(15, lambda: payout() != "pending")
    return False, f"expected: refused; seen: 50 UDS credited, and 15 s after the hub was back its payout is {payout()}"


run(case)
