"""A maker's withdrawal that the hub's operator fails works a long position off, though the money is back.

The maker may be long 1,000 USD. It buys 900 and withdraws 900 from the hub, whose bank refuses that.
It must then show 900, and buy no 900 more. With --control there is no withdrawal.
"""

from decimal import Decimal

from frame import run
from operators import Network, need, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    way = net.corridor("5000 USD", "500000 KES", '{"KES": "0.01"}', position_limits={"USD": "1000", "KES": "5000000"})
    need("the first swap", lambda: way.pay("900").complete)

    def withdraw() -> str:
        return str(way.maker.api("POST", "/v1/capital/USD@york/withdrawals", {"key": "out", "amount": "900"}))

    def position() -> Decimal:
        positions = way.maker.get("/v1/prices")["risk"]["positions"]
        return next(Decimal(it["long"]) for it in positions if it["asset"] == "USD")

    bought = position()
    if not control:
        need("the withdrawal", lambda: "'paid'" in withdraw() and position() == 0)
        net.hubs[0].must("ledger", "fail", "1", "--reason", "closed")
        need("its return", lambda: "'returned'" in withdraw())
    within(10, lambda: position() == bought)
    shown, second = position(), way.pay("900", 10)
    return (
        shown == bought and not second.complete,
        f"expected a position of {bought} USD and no second swap; saw {shown} and {second}",
    )


run(case)
