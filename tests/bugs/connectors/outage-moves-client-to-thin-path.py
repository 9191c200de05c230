"""After its receiver was away, an ILP client's packets get F08 for many seconds, on a path too thin for them.

Two paths lead from a to z. The best carries packets of 40, and the other, with a small hold and a fee, does not. The receiver's
server answers 429 (T02) for some 15 s, and then takes everything. With --control it is never away.
"""

import time
from collections import Counter

from operators import Network, link, need
from wire import CONTROL, Client, fulfill, plain, run


def case(net: Network) -> tuple[bool, str, str]:
    a, _, z = net.line(3)
    thin = net.node("thin", net.main_hub, "10000 USD")
    thin.put("/v1/fee", {"fee_ppm": 2000})
    link(a, thin, "1000 USD")
    link(thin, z, "100 USD")
    time.sleep(3)
    is_away = False
    here = Client(a, "sender", balance="9000")
    there = Client(z, "shop", lambda prepare: 429 if is_away else fulfill(prepare.data))

    def send_for(seconds: float) -> Counter:
        answers, until = Counter(), time.monotonic() + seconds
        while time.monotonic() < until:
            answers[here.send(plain(there.address, "40"))[:7].split()[0]] += 1
            time.sleep(1)
        return answers

    need("the best path", lambda: set(send_for(2)) == {"Fulfill"})
    is_away = not CONTROL
    during, began = send_for(12), time.monotonic()
    while is_away and not send_for(0.1)["T02"] and time.monotonic() < began + 35:
        pass  # The outage ends just after a packet has met it.
    is_away = False
    after = send_for(25)
    return (
        after.total() - after["Fulfill"] <= 3,
        "packets are delivered within 3 s of the receiver's return",
        f"during the outage {dict(during)}, and in the 25 s after it {dict(after)}",
    )


run(case)
