"""After a connector's outage, an honest account cannot send one packet to that node for about an hour.

a - b. b's connector answers 502 for a while. a's customer `busy` sends until it gets T05, and `other` tries 2,000 packets.
The connector recovers. `busy` must then get a packet through within 40 s. With --control `other` sends nothing.
"""

import time
from collections import Counter

from operators import Network
from wire import CONTROL, Btp, Client, fulfill, outcome, plain, route, run


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    is_down = [True]
    connector = Client(b, "acme", lambda prepare: 502 if is_down else fulfill(prepare.data))
    shop = Client(b, "shop", lambda prepare: fulfill(prepare.data))
    route("g.acme", connector, a)
    busy, other = (Client(a, name, balance="1000") for name in ("busy", "other"))

    def send(client: Client, count: int) -> dict[str, int]:
        line, codes = Btp(client), Counter()
        for first in range(0, count, 20):
            for number in range(first, first + 20):
                line.ask(number + 1, plain("g.acme.bruno", "1"))
            codes.update(outcome(line.read(20)[2])[:3] for _ in range(20))
        line.close()
        return dict(codes)

    during = send(busy, 5200), send(other, 0 if CONTROL else 2000)
    is_down.clear()
    began, answer = time.monotonic(), ""
    while answer != "Fulfill" and time.monotonic() < began + 40:
        answer = busy.send(plain("g.acme.bruno", "1"))
        time.sleep(0.2)
    return (
        answer == "Fulfill",
        "a Fulfill soon after the connector is back",
        f"in the outage {during}; {time.monotonic() - began:.0f} s after it: {answer}; to another client of b: {busy.send(plain(shop.address, '1'))}",
    )


run(case)
