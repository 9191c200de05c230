"""A neighbour with a bound of 20 at a relay, whose packets come back to it through the relay's next hop."""

from neighbour import FUND, Member, hold, lane, limits
from operators import Network, link, need


class Ring:
    def __init__(self, net: Network) -> None:
        self.hub = net.hub("york", "USD:2")
        relay, far = net.node("relay", self.hub, "10000 USD"), net.node("far", self.hub, "10000 USD")
        link(relay, far, "1000 USD")
        odd = Member(self.hub, money="20")
        relay.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(10)})
        far.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(1000, 500)})
        odd.order(FUND, relay, 20)
        self.relay, self.far, self.odd, self.into, self.back = relay, far, odd, odd.link(relay), odd.link(far)
        need("credit", lambda: lane(relay, "odd")["receivable"] == 20 and lane(far, "odd")["sendable"] == 1000)
        need("its own hold", lambda: lane(relay, "odd")["sendable"] == 10)

    def verdict(self) -> tuple[bool, str, str]:
        lost = lane(self.far, "relay")["earned"] - lane(self.relay, "far")["owed"]
        its_hold = hold(self.hub, self.relay, self.odd)
        could_take = its_hold["funded"] - its_hold["released"]
        return (
            lost + could_take <= 20,
            "the neighbour costs the relay at most its bound of 20",
            f"the relay lost {lost}, with {could_take} more in the neighbour's hold",
        )
