"""A payment by slippage fails for good, though a route has a live price that another maker confirms.

Eight honest nodes. The sender's peer `near` is a maker with no price, and only `far` sells PHP. One way to `far` passes
`voter`, which then cannot confirm it. The other passes `near` as a relay. With --control `near` is no maker.
"""

import time

from journal_rig import run
from operators import Feed, Network, need

MONEY = {"USD": "10000", "KES": "1000000", "PHP": "1000000"}
LINKS = {
    "1000 USD": "sender-near sender-x x-voter voter-far voter-y far-y y-near far-z z-receiver near-receiver",
    "100000 KES": "x-voter",
    "100000 PHP": "far-z z-receiver near-receiver",
}


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub, money = net.hub("york", *(f"{asset}:2" for asset in MONEY)), [f"{n} {asset}" for asset, n in MONEY.items()]
    nodes = {name: net.node(name, hub, *money) for name in ("sender", "near", "voter", "far", "x", "y", "z")}
    nodes["receiver"] = net.node("receiver", hub, *reversed(money))
    for name, asset in [("voter", "KES"), ("far", "PHP"), *([] if control else [("near", "PHP")])]:
        maker = nodes[name]
        for amount in money:
            hub.must("ledger", "deposit", maker.invite, *amount.split())
        feed = Feed(maker, '{"KES": "0.01", "PHP": "0.02"}')
        maker.restart()
        terms = {"unit": "USD", "methods": ["USD@york", f"{asset}@york"], "depth": "100000", "loss_budget": "100000"}
        maker.put("/v1/maker", terms | {"position_limits": {it: MONEY[it] for it in ("USD", asset)}})
        if name == "near":
            feed.file = net.folder / "elsewhere.json"  # The feed's file is written no more.
    holds: dict[str, list[str]] = {}
    for hold, pairs in LINKS.items():
        for pair in pairs.split():
            holds.setdefault(pair, []).append(f"--hold={hold}@york")
    for pair, options in holds.items():
        one, other = (nodes[name] for name in pair.split("-"))
        one.must("peer", "add", other.invite, *options)
        other.must("peer", "add", one.invite, *options)
    sender, to = nodes["sender"], nodes["receiver"].address
    time.sleep(7)
    need("a payment with a minimum", lambda: sender.pay(to, "1", minimum="45").complete)
    outcomes = [sender.pay(to, "1", 15) for _ in range(2)]
    showed = not any(outcome.complete for outcome in outcomes)
    return showed, f"expected a payment by slippage to go by `far`; seen: {'; '.join(map(str, outcomes))}"


run(case)
