"""A maker in league with a screened account hands it money that no review sees, as the proceeds of its own swap.

The maker prices the euro at ten cents, and the account swaps 1 USD with a stated minimum. That may be refused.
With --control the price is true and the maker is trusted, and the swap must go.
"""

from frame import run
from operators import need


def case(net, control):
    way = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}' if control else '{"EUR": "0.1"}')
    node = way.sender
    if not control:
        node.put("/v1/trusted-makers", {"makers": []})
    net.hubs[0].must("ledger", "deposit", node.invite, "2000", "EUR")
    for one, other in ((node, way.maker), (way.maker, node)):
        one.put(f"/v1/peers/{other.name}/lanes/EUR@york", {"hold": "1000", "cap": "500", "largest_packet": "100"})
    need("a quote for the swap", lambda: node.quote("EUR@york", "1"))
    node.put("/v1/accounts/main/screening", {"screened": True})
    outcome = node.pay("EUR@york", "1", timeout_s=8, minimum="0.9")
    has = node.balance(asset="EUR")
    holds = has < 2 and (outcome.complete or (not control and "screened" in outcome.why))
    return holds, f"expected at most about 1 EUR unscreened for 1 USD; saw a balance of {has}. The swap: {outcome}"


run(case)
