"""A screened account's own swap is held for review when another node's maker converts it.

The node has lanes in USD and EUR to a maker. Its screened account `main` swaps 100 USD into EUR.
With --control the account is not screened.
"""

import sys
from decimal import Decimal

from operators import SetupError, need, network

try:
    with network() as net:
        way = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}')
        node = way.sender
        net.hubs[0].must("ledger", "deposit", node.invite, "2000", "EUR")
        for one, other in ((node, way.maker), (way.maker, node)):
            one.put(f"/v1/peers/{other.name}/lanes/EUR@york", {"hold": "1000", "cap": "500", "largest_packet": "100"})
        need("a quote for the swap", lambda: node.quote("EUR@york", "100"))
        if "--control" not in sys.argv:
            node.put("/v1/accounts/main/screening", {"screened": True})
        outcome = node.pay("EUR@york", "100", minimum="99")
        if not outcome.complete:
            raise SetupError(f"the swap did not complete: {outcome}")
        has, held = (node.balance(asset="EUR", field=field) for field in ("balance", "held"))
        reviews = node.get("/v1/reviews")["reviews"]
        print(
            f"expected: a balance of {outcome.delivered} EUR, and no review; seen: balance {has}, held {held}, {len(reviews)} review(s)"
        )
        sys.exit(0 if (has, held) == (outcome.delivered, Decimal()) else 1)
except SetupError as error:
    print(f"set-up failed: {error}")
    sys.exit(2)
