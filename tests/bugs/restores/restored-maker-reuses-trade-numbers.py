"""A desk that passes its last trade's number as `after` misses new trades after a restore. The control only crashes."""

import time

from frame import run
from operators import need
from restores import destroy


def case(net, control):
    corridor = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1.1"}')
    maker = corridor.maker

    def trades(after):
        page = maker.get(f"/v1/maker/trades?after={after}")
        return page["trades"] if isinstance(page, dict) else page

    def swap(amount):
        need("a swap", lambda: corridor.pay(amount, 20).complete, 0)
        time.sleep(1.3)

    maker.must("backup", "set", net.folder / "store")
    swap("1")
    swap("1")
    last = trades(0)[-1]["number"]
    if control:
        maker.restart()
    else:
        destroy(maker)
        maker.must("backup", "set", net.folder / "store")
        maker.must("restore")
        maker.add_config('[feed]\nsource = "prices.json"\nevery_ms = 200')
        maker.start()
    need("a quote", lambda: corridor.quote("1"), 60)
    swap("300")
    time.sleep(2)
    seen = [it["bought"] for it in trades(last)]
    every = [(it["number"], it["bought"]) for it in trades(0)]
    return bool(seen), f"expected the new trade of 300 after number {last}; saw {seen}, and in all {every}"


run(case)
