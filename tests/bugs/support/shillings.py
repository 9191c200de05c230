"""A sender of dollars, a maker with customers' shillings, and a receiver."""

from operators import Corridor, Feed, Hub, Network, Node, link, need


def corridor(net: Network, customers: int, own: int) -> tuple[Hub, Node, Node, Node]:
    """The hub and the three nodes, after a first swap. The maker has that many KES of its customer's, and of its own."""
    hub = net.hub("york", "USD:2", "KES:2")
    sender, maker = net.node("sender", hub, "5000 USD"), net.node("maker", hub, f"{customers} KES", "1000 USD")
    receiver = net.node("receiver", hub, "50000 KES")
    hub.must("ledger", "deposit", maker.invite, str(own), "KES")
    Feed(maker, '{"KES": "0.00775"}')
    maker.restart()
    terms = {"unit": "USD", "methods": ["USD@york", "KES@york"], "depth": "1000", "loss_budget": "1000"}
    maker.put("/v1/maker", terms | {"position_limits": {"USD": "5000", "KES": "500000"}})
    link(sender, maker, "200 USD@york")
    link(maker, receiver, "26000 KES@york")
    need("a first swap", lambda: sender.pay(receiver.address, "1", minimum="1").complete)
    return hub, sender, maker, receiver


def small_maker_and_another(net: Network) -> tuple[Corridor, Node]:
    """A corridor whose maker may take 100 USD in all, and a maker with more room that has no peer yet."""
    prices = '{"KES": "0.00775"}'
    way = net.corridor("100 USD", "13000 KES", prices, position_limits={"USD": "100", "KES": "130000"})
    other = net.maker("other", net.hubs[0], "1000 USD", "130000 KES")
    Feed(other, prices)
    other.restart()
    terms = {"unit": "USD", "methods": ["USD@york", "KES@york"], "depth": "1000000", "loss_budget": "100000"}
    other.put("/v1/maker", terms | {"position_limits": {"USD": "1000", "KES": "130000"}})
    return way, other
