"""`pay --quote` goes through on a price that the quote called unconfirmed. With --control the maker is trusted."""

from firm import CONTROL, must, run
from operators import Feed, Network, link, need

TERMS = {"unit": "USD", "methods": ["USD@york", "KES@york"], "depth": "100000", "loss_budget": "100000"}


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2", "KES:2")
    sender, maker = (net.node(name, hub, "10000 USD", "1000000 KES") for name in ("sender", "maker"))
    receiver = net.node("receiver", hub, "1000000 KES")
    hub.must("ledger", "deposit", maker.invite, "1000000", "KES")
    Feed(maker, '{"KES": "0.01"}')
    maker.restart()
    maker.put("/v1/maker", TERMS | {"position_limits": {"USD": "10000", "KES": "1000000"}})
    link(sender, maker, "1000 USD@york")
    link(maker, receiver, "100000 KES@york")
    if CONTROL:
        sender.put("/v1/trusted-makers", {"makers": [maker.address.split(".")[2]]})
    need("a payment", lambda: sender.pay(receiver.address, "1", 2, minimum="90").complete, 30)

    quote = must(sender, "GET", f"/v1/accounts/main/quote?to={receiver.address}&amount=10")
    order = {"to": receiver.address, "amount": "10", "quote": quote["id"]}
    status, _ = sender.api("POST", "/v1/accounts/main/payments", order | {"key": "unseen"})
    stated = must(sender, "POST", "/v1/accounts/main/payments", order | {"key": "seen", "minimum": quote["minimum"]})
    return (
        (status, bool(quote["needs_minimum"])) == ((200, False) if CONTROL else (400, True))
        and stated["state"] == "complete",
        "a quote that needs a minimum to pay only with one",
        f"{status} without one, and {stated['state']} with one",
    )


run(case)
