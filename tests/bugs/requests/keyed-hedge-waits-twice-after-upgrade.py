"""A hedge waits for approval across the upgrade from 7ee4699c. Its repeat under the same key gets a second id, which Ann rejects.

The key then reads as rejected for good, but the first id can still be approved, and moves the positions.
The control runs this release throughout.
"""

from frame import run
from operators import Network, need
from releases import on_released, upgrade
from staffed import staff, waiting


def case(net: Network, control: bool) -> tuple[bool, str]:
    with on_released(net, control):
        way = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}')
        maker = way.maker
        tom, ann = staff(maker)
        hedge = ("maker", "hedge", "buy", "500", "EUR", "--at", "1", "--key", "deal-17")
        tom.expect(7, *hedge)
        first = waiting(maker)[0]["id"]
    upgrade(maker)
    need("the start", lambda: maker.ready() and way.quote("1"))
    tom.expect(7, *hedge)
    ids = [it["id"] for it in waiting(maker)]
    ann.expect(0, "reject", next((it for it in ids if it != first), first))
    repeat, approved = tom.run(*hedge), ann.run("approve", first)
    made = maker.get("/v1/maker/hedges")["entries"]
    return ids == [first] and not made, (
        f"expected one id, and no hedge once its key is rejected; saw {len(ids)} ids, a repeat that exits {repeat.code} "
        f"({repeat.last_line}), an approval that exits {approved.code}, and {len(made)} hedges"
    )


run(case)
