"""Each time a relay's next hop cannot commit for a while, a neighbour with a bound of 20 takes 10 more, and is blamed for nothing.

The ring is neighbour, relay, far, neighbour. The neighbour fulfils its own bundle just as both of far's mirrors pause. Far
counts it, but can say nothing until it commits. Its link and the hub are up, so the relay clears the doubt after 5 s.
With --control the mirrors are back before that trial.
"""

from operators import Network, need
from ring import Ring
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    made = Ring(net)
    need("a payment", lambda: made.relay.pay(made.far.address, "1").complete)
    made.fulfil_while_far_stalls(3, 3 if CONTROL else 8, 9 if CONTROL else 0.5)
    return made.verdict()


run(case)
