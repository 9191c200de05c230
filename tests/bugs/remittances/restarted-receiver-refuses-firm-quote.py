"""A firm quote is refused for good while its receiver has restarted, and has yet to hear from its hub.

That hub is paused meanwhile, and the sender is no member of it. With --down the quote is also asked for while the
receiver is away, and the refusal must be one to try again. With --control the receiver stays up.
"""

import signal
import sys

from firm import CONTROL, call, run
from operators import Feed, Network, link, need, within


def case(net: Network) -> tuple[bool, str, str]:
    york, nairobi = net.hub("york", "USD:2"), net.hub("nairobi", "KES:2")
    sender, maker = net.maker("sender", york, "5000 USD"), net.maker("maker", york, "5000 USD")
    receiver = net.node("receiver", nairobi, "500000 KES")
    Feed(maker, '{"KES": "0.008"}')
    maker.restart()
    maker.must("join", nairobi.invite)
    nairobi.must("ledger", "deposit", maker.invite, "500000", "KES")
    terms = {"unit": "USD", "methods": ["USD@york", "KES@nairobi"], "depth": "100000", "loss_budget": "1000"}
    terms |= {"position_limits": {"USD": "50000", "KES": "5000000"}}
    need("a maker", lambda: maker.api("PUT", "/v1/maker", terms)[0] < 300)
    sender.put("/v1/trusted-makers", {"makers": [maker.get("/v1/status")["id"]]})
    link(sender, maker, "500 USD@york")
    link(maker, receiver, "50000 KES@nairobi")
    need("a budget", lambda: sender.api("PUT", "/v1/budgets/USD@york", {"amount": "1000"})[0] == 200)
    # A quote would tell the sender the decimals.
    need("a payment", lambda: sender.pay(receiver.address, "1").complete)
    statuses: list[int] = []

    def is_answered() -> bool:
        order = {"key": "k", "to": receiver.address, "amount": "20"}
        statuses.append(call(sender, "POST", "/v1/accounts/main/quotes", order)[0])
        return statuses[-1] != 429

    def asks_until_linked() -> bool:
        return is_answered() or bool(maker.peers()["receiver"]["up"])

    if not CONTROL:
        receiver.stop()
        need("the maker to miss it", lambda: not maker.peers()["receiver"]["up"])
        if "--down" in sys.argv:
            for _ in range(20):
                is_answered()
        nairobi.process.send_signal(signal.SIGSTOP)
        receiver.launch()
        need("the maker to have it back", asks_until_linked, 60)
    within(60, is_answered)
    return set(statuses) <= {200, 429} and statuses[-1] == 200, "429 until it is 200", f"{sorted(set(statuses))}"


run(case)
