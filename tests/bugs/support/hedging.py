"""A maker that may be 1,000 EUR long or short, its customers and its bank. Each step waits until the desk has counted it."""

from decimal import Decimal

from operators import Network, need, within


class Desk:
    def __init__(self, net: Network) -> None:
        self.way = net.corridor("5000 USD", "5000 EUR", '{"EUR": "1"}', position_limits={"USD": "10000", "EUR": "1000"})
        self.maker, self.hub = self.way.maker, net.hubs[0]
        self.hedges = 0

    def read(self, field: str, asset: str = "EUR") -> Decimal:
        (it,) = (it for it in self.maker.get("/v1/prices")["risk"]["positions"] if it["asset"] == asset)
        return Decimal(it[field])

    def position(self, asset: str = "EUR") -> int:
        return round(self.read("long", asset) - self.read("short", asset))

    def takes(self, euros: int) -> bool:
        """Whether the maker buys so many, or below zero sells about so many."""
        ends = (self.way.receiver, self.way.sender)
        payer, payee = ends if euros > 0 else ends[::-1]
        need("a price", lambda: payer.quote(payee.address, "1"))
        return payer.pay(payee.address, str(abs(euros)), 10, minimum="1").complete

    def swap(self, euros: int) -> None:
        expected = self.position() + euros
        need("a swap", lambda: self.takes(euros), 0)
        need("its position", lambda: abs(self.position() - expected) < 5)

    def hedge(self, side: str, euros: int) -> None:
        self.hedges += 1
        self.maker.must("maker", "hedge", side, str(euros), "EUR", "--at", "1", "--key", f"deal-{self.hedges}")

    def deliver(self, euros: int) -> None:
        """Pays euros in and dollars out, or below zero the reverse."""
        bought, sold = ("EUR", "USD") if euros > 0 else ("USD", "EUR")
        seen = lambda: (self.position(), self.read("undelivered"))
        before = seen()
        self.hub.must("ledger", "deposit", self.maker.invite, str(abs(euros)), bought)
        self.maker.must("withdraw", str(abs(euros)), sold)
        # Money that is taken for capital changes neither.
        within(20, lambda: seen() != before)
