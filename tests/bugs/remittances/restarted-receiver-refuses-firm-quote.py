"""A firm quote is refused for good while its receiver has restarted, and has yet to hear from its hub.

Here the hub is paused meanwhile, and the quote must be given without it. With --down the quote is also asked for while
the receiver is away, and the refusal must be one to try again. With --control it stays up.
"""

import signal
import sys

from firm import CONTROL, call, run
from operators import Network, need, within
from remitting import Remitting


def case(net: Network) -> tuple[bool, str, str]:
    it = Remitting(net)
    statuses: list[int] = []

    def is_answered() -> bool:
        order = {"key": "k", "to": it.to, "amount": "20"}
        statuses.append(call(it.sender, "POST", "/v1/accounts/amina/quotes", order, it.token)[0])
        return statuses[-1] != 429

    # The sender forgets what the receiver has told it so far.
    it.sender.restart()
    need("a price", lambda: it.sender.quote(it.way.maker.address.replace(".USD.", ".KES."), "1"))
    if not CONTROL:
        it.receiver.stop()
        need("the maker to miss it", lambda: not it.way.maker.peers()["receiver"]["up"])
        if "--down" in sys.argv:
            for _ in range(20):
                is_answered()
        net.hubs[0].process.send_signal(signal.SIGSTOP)
        it.receiver.start()
    within(60, is_answered)
    return set(statuses) <= {200, 429} and statuses[-1] == 200, "429 until it is 200", f"{sorted(set(statuses))}"


run(case)
