"""After a maker's crash, money that a peer has already stolen counts as the maker's own, so false repeats sell its customers' money.

The maker owns 300 EUR, and its customer has 10,000. The neighbour rejects a swap of its own of 280 USD, which leaves a ceiling, and captures 290 EUR of its hold unearned.
The maker shows that loss, and owns 10. After the crash the neighbour marks a new swap of 280 `resent`. With --control it is not marked.
"""

import signal
import time
from decimal import Decimal

from neighbour import CAPTURE, said, units
from operators import Network, need
from rawlink import blob, listed, raw, varint
from swapper import Swapper, maker_with
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    maker, _ = maker_with(net, "300", "1000", "1000", ("1000", "1000"))
    odd = Swapper(net, maker)
    odd.counts = 0
    odd.connect(euros=600)
    need("a first swap to be rejected", lambda: b"F99" in odd.swap("280"))
    odd.member.caller.send(
        b"\2\1\0\0" + listed([bytes([CAPTURE]) + blob(raw(maker.key)) + blob("EUR") + varint(units(290))])
    )
    need("the loss", lambda: odd.euros()["loss"] == 290)
    time.sleep(2)
    maker.stop(signal.SIGKILL)
    odd.counts = 1
    maker.start()
    odd.connect(euros=600)
    time.sleep(2)
    got = said(odd.swap("280", resent=not CONTROL))
    time.sleep(2.5)
    it = odd.euros()
    return (
        it["owed"] <= Decimal(10),
        "a maker that has 10 EUR of its own left sells at most 10",
        f"the swap got a {got}, and the maker has sold {it['owed']} EUR; the lane shows a loss of {it['loss']}",
    )


run(case)
