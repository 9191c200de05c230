"""7ee4699c lets two hedges wait under one key. After the upgrade one is rejected, which closes the key for both.

In the control each has a key of its own, and the second is recorded.
"""

from frame import run
from operators import Network, need
from releases import on_released, upgrade
from staffed import staff


def case(net: Network, control: bool) -> tuple[bool, str]:
    with on_released(net):
        way = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}')
        tom, ann = staff(way.maker)
        deals = [("500", "deal-17"), ("400", "deal-18" if control else "deal-17")]
        first, second = (
            tom.ask("maker", "hedge", "buy", size, "EUR", "--at", "1", "--key", key) for size, key in deals
        )
    upgrade(way.maker)
    need("the start", lambda: way.maker.ready() and way.quote("1"))
    ann.expect(0, "reject", first)
    approved = ann.run("approve", second)
    made = len(way.maker.get("/v1/maker/hedges")["entries"])
    return made == int(
        control
    ), f"expected {int(control)} hedges; saw {made}, after an approval that exits {approved.code}"


run(case)
