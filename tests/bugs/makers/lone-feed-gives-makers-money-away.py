"""Under a policy, whoever writes a maker's feed can sell its whole position limit for next to nothing.

The price falls to a hundredth and holds still. --control moves it by a twentieth, which needs nobody's approval.
"""

import sys
from decimal import Decimal

from operators import need, network, within

with network() as net:
    corridor = net.corridor("1000 USD", "130000 KES", '{"KES": "0.0077"}')
    maker = corridor.maker
    ann = net.must("token", "new", "--json").json()
    maker.must("token", "add", "ann", "--role", "approver", "--hash", ann["hash"])
    maker.must("policy", "set", "--move", "100 KES")
    if "--control" in sys.argv:
        corridor.feed.prices = '{"KES": "0.0073"}'
        sys.exit(0 if within(20, lambda: corridor.pay("1").delivered > 136) else 1)

    def is_robbed() -> bool:
        return corridor.pay("1", timeout_s=2, minimum="12000").delivered > Decimal(0)

    corridor.feed.prices = '{"KES": "0.000077"}'
    robbed = within(6, is_robbed)
    maker.restart()
    robbed = robbed or within(6, is_robbed)
    # It would let the maker pay out more dollars, of which nobody may move any alone.
    hedged = maker.run("maker", "hedge", "sell", "100", "KES", "--at", "0.0077").code != 7
    print(f"expected no swap at the false price, and a hedge that waits; saw a swap: {robbed}, a hedge: {hedged}")
    if robbed or hedged:
        sys.exit(1)

    assert "maker resume" in maker.run("status").out
    assert maker.run("maker", "resume").code == 7
    asked = maker.get("/v1/approvals")["waiting"][-1]
    assert "KES has fallen by 90% to 100%, from 0.0077 USD" in asked["details"][0], asked
    maker.must("approve", asked["id"], "--token", ann["token"])
    need("the price that two have agreed to", is_robbed)
