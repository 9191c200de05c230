"""A relay that has just started counts a replayed bundle again, so its honest payee ends with less than it counted.

The neighbour pays 50 through the relay, says `Forget`, and sends the bundle again as re-sent. The next hop answers it as
a duplicate. The neighbour pays twice, and the second 50 lies in the honest lane's hold, where nobody captures it and the
relay's books leave it out. With --control the relay has been up for more than 15 s.
"""

import os
import time

from neighbour import FUND, USD, Member, hold, lane, limits, payment, said, secret_with
from operators import carries, need
from rawlink import listed
from wire import CONTROL, run


def case(net):
    relay, far = net.line(2)
    odd = Member(net.main_hub, money="500")
    relay.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(100)})
    odd.order(FUND, relay, 500)
    need("the neighbour's credit", lambda: lane(relay, "odd")["receivable"] == 500)
    peer, id = odd.link(relay), os.urandom(8)
    to, parts = payment(peer, secret_with(peer, far), far.address, 50)
    peer.send(peer.prepare(USD, [(far.key, USD)], to, parts, id=id))
    answers = [said(peer.answers.get(timeout=10))]
    relay.restart()
    need("the link", lambda: carries(relay, far))
    time.sleep(15.5 * CONTROL)
    peer = odd.link(relay)
    peer.send(b"\5" + listed([id]), peer.prepare(USD, [(far.key, USD)], to, parts, id=id, flags=b"\1\0"))
    answers.append(said(peer.answers.get(timeout=10)))
    time.sleep(12)
    owed, earned, books = lane(relay, far.name)["owed"], lane(far, relay.name)["earned"], relay.get("/v1/books")[0]
    held = hold(net.main_hub, relay, far)
    return (
        owed <= earned,
        "the payee counts what its payer does",
        (
            f"{answers}; the relay owes {owed} and the payee has earned {earned}; at the hub the neighbour paid "
            f"{hold(net.main_hub, odd, relay)['captured']}, the payee captured {held['captured']}, and {held['funded'] - held['captured']} "
            f"lie in a hold with a limit of 1000; the relay's equity is {books['equity']}"
        ),
    )


run(case)
