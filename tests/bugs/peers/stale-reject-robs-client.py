"""A neighbour has an ILP client take packets for which nobody pays, without limit, by using one bundle id twice.

The client is an honest BTP connector that needs 5 ms for a packet, and rejects one that has expired. The neighbour queues
free packets for it, then one that expires in the queue, and then a real packet under that one's id. The node takes the
client's late Reject of the first for the answer to the second, and drops the Fulfill, which comes seconds before its
expiry. Everything is on loopback, and nothing is stopped. With --control each packet has an id of its own.
"""

import os
import threading
import time

from neighbour import FUND, USD, Member, hold, lane, limits, units
from operators import need
from wire import CONTROL, Btp, Client, Prepare, fulfill, money, reject, run


def case(net):
    hub = net.hub("york", "USD:2")
    node, odd, taken = net.node("node", hub, "100 USD"), Member(hub, money="10"), []
    node.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(10)})
    odd.order(FUND, node, 10)
    need("the neighbour's credit", lambda: lane(node, "odd")["receivable"] == 10)
    client = Client(node, "connector")
    btp = Btp(client)

    def serve():
        while (message := btp.read(60))[0]:
            prepare = Prepare.decode(message[2])
            time.sleep(0.005)
            takes = prepare.amount and prepare.expiry > time.time() + 1
            taken.extend([prepare.amount] * bool(takes))
            btp.respond(
                message[1], fulfill(prepare.data) if takes else reject("F99" if prepare.expiry > time.time() else "R00")
            )

    threading.Thread(target=serve, daemon=True).start()
    peer, to = odd.link(node), f"{client.address}.bruno"
    for _ in range(20):
        id, preimage = os.urandom(8), os.urandom(32)
        frames = [peer.prepare(USD, [], to, [(0, b"", b"")]) for _ in range(140)]
        peer.send(*frames, peer.prepare(USD, [], to, [(0, b"", b"")], 1.02, id))
        left = len(frames) + 1
        while (left := left - 1) >= 0 and peer.answers.get(timeout=20)[1:9] != id:
            pass
        peer.send(peer.prepare(USD, [], to, [(units(10), preimage, preimage)], 8, None if CONTROL else id))
        for _ in range(left + 1):
            peer.answers.get(timeout=20)
        time.sleep(0.05)
    time.sleep(3)
    return (
        client.balance() == money(sum(taken)),
        f"the client is paid for the {len(taken)} packets of 10 that it fulfilled in time",
        (
            f"it is paid {client.balance()}; at the hub the neighbour paid {hold(hub, odd, node)['captured']}, on a bound of "
            f"{lane(node, 'odd')['bound']}; the lane's loss is {lane(node, 'odd')['loss']} and the problems are {node.get('/v1/status')['problems']}"
        ),
    )


run(case)
