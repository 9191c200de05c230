"""A dishonest node shuts a connector to all who come by its relay, with billionths that its own receiver answers with R00.

With --control that receiver answers with F99.
"""

import os
import threading
import time
from collections import Counter

from neighbour import FUND, USD, Member, lane, limits
from operators import Network, need
from wire import CONTROL, Btp, Client, Prepare, fulfill, plain, reject, route, run

AT_ONCE = 100


def case(net: Network) -> tuple[bool, str, str]:
    relay, last = net.line(2)
    connector, payer = Client(last, "connector"), Client(relay, "payer", balance="100")
    route("g.bank", connector, relay)
    line, odd = Btp(connector), Member(net.main_hub, money="1")

    def answer() -> None:
        while (message := line.read(60))[0]:
            prepare = Prepare.decode(message[2])
            refusal = reject("F99" if CONTROL else "R00")
            line.respond(message[1], refusal if prepare.to == "g.bank.odd" else fulfill(prepare.data))

    threading.Thread(target=answer, daemon=True).start()
    relay.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(1)})
    odd.order(FUND, relay, 1)
    link = odd.link(relay)
    need("credit", lambda: lane(relay, "odd")["receivable"] == 1)

    def flood() -> None:
        parts = [[(2, b"", os.urandom(32))] for _ in range(AT_ONCE)]
        link.send(*(link.prepare(USD, [(last.key, USD)], "g.bank.odd", it) for it in parts))
        for _ in parts:
            link.answers.get(timeout=20)

    for _ in range(21_000 // AT_ONCE):
        flood()
    seen: Counter[str] = Counter()
    for _ in range(20):
        flood()
        seen[payer.send(plain("g.bank.shop", "1"))] += 1
        time.sleep(0.1)
    return seen["Fulfill"] == 20, "an honest customer's 20 packets to reach the connector", str(dict(seen))


run(case)
