"""7ee4699c lets two hedges wait under one key, here the same deal without and with --force. After the upgrade Tom repeats the first.

It exits 3, "the key was already used", so he asks under a new key. Ann approves all that waits. One deal must be recorded once.
In the control only the first waited.
"""

import time

from frame import run
from operators import Network, need
from releases import on_released, upgrade
from staffed import staff, waiting


def case(net: Network, control: bool) -> tuple[bool, str]:
    hedge = ("maker", "hedge", "buy", "400", "EUR", "--at", "1", "--key")
    with on_released(net):
        way = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}')
        tom, ann = staff(way.maker)
        first = tom.ask(*hedge, "deal-17")
        if not control:
            time.sleep(1.1)  # Ids sort by their second.
            tom.ask(*hedge, "deal-17", "--force")
    upgrade(way.maker)
    need("the start", lambda: way.maker.ready() and way.quote("1"))
    repeat = tom.run(*hedge, "deal-17")
    refused = [repeat.last_line] if repeat.code == 3 else []
    if refused:
        tom.ask(*hedge, "deal-17b")
    for it in waiting(way.maker):
        ann.run("approve", it["id"])
    made = len(way.maker.get("/v1/maker/hedges")["entries"])
    return (
        made == 1 and not refused,
        f"expected exit 7 and 1 hedge; saw the refusals {refused} while {first} waited, and {made} hedges",
    )


run(case)
