"""A screened account's swap at ten times the node's own price is only put off, and passes once the feed misses 5 s.

With --control the feed has no gap.
"""

import time
from decimal import Decimal

from frame import run
from operators import Feed, Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    way = net.corridor("1000 USD", "1000 EUR", '{"EUR": "0.1"}')
    node, maker = way.sender, way.maker
    node.must("peer", "limits", "maker", "EUR@york", "--hold", "1000")
    maker.must("peer", "limits", "sender", "EUR@york", "--hold", "1000")
    feed = Feed(node, '{"EUR": "1"}')
    node.restart()
    terms = {"unit": "USD", "methods": ["USD@york", "EUR@york"], "depth": "1000", "loss_budget": "1000"}
    node.put("/v1/maker", terms | {"position_limits": {"USD": "1000", "EUR": "1000"}})
    node.must("maker", "pause")
    need("its own price", lambda: node.get("/v1/prices")["counters"]["published"] > 2, 60)
    need("a quote", lambda: node.quote("EUR@york", "9"), 60)
    node.must("account", "screen", "main")
    order = {"key": "k", "to": "EUR@york", "amount": "9", "minimum": "8", "timeout_s": 60}
    node.api("POST", "/v1/accounts/main/payments?wait_s=1", order)
    if not control:
        feed.prices = "{"
    time.sleep(5)
    feed.prices = '{"EUR": "1"}'
    time.sleep(2)
    got = node.balance(asset="EUR")
    return got <= Decimal("9.18"), f"expected at most 9.18 EUR unreviewed for 9 USD; saw {got:.2f}"


run(case)
