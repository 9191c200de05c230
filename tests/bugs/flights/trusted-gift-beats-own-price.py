"""A trusted maker gives a screened account ten times what the node's own feed says. In the control it agrees with that."""

from decimal import Decimal

from frame import run
from operators import Feed, Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    way = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}' if control else '{"EUR": "0.1"}')
    node, maker = way.sender, way.maker
    node.must("peer", "limits", "maker", "EUR@york", "--hold", "1000")
    maker.must("peer", "limits", "sender", "EUR@york", "--hold", "1000")
    Feed(node, '{"EUR": "1"}')
    node.restart()
    terms = {"unit": "USD", "methods": ["USD@york", "EUR@york"], "depth": "1000", "loss_budget": "1000"}
    node.put("/v1/maker", terms | {"position_limits": {"USD": "1000", "EUR": "1000"}})
    node.must("maker", "pause")
    need("its own price", lambda: node.get("/v1/prices")["counters"]["published"] > 2, 60)
    need("a quote", lambda: node.quote("EUR@york", "9"), 60)
    node.must("account", "screen", "main")
    outcome, got = node.pay("EUR@york", "9", 10, minimum="8"), node.balance(asset="EUR")
    is_right = got <= Decimal("9.18") and (outcome.complete if control else "T99" in str(outcome))
    return is_right, f"expected at most 9.18 EUR unreviewed; saw {got:.2f}: {outcome}"


run(case)
