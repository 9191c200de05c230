"""A BTP client that uses a request id again gets an old Fulfill after a break, and never the one that it has paid for.

The client's id 1 is answered, so it is free. It sends a second packet under id 1, and the connection is reset before it
reads the answer. With --control the second packet has id 2.
"""

import socket
import struct
import time

from operators import SetupError
from wire import CONTROL, Btp, Client, fulfill, plain, run


def case(net):
    node = net.node("a", net.hub("york", "USD:2"), "10000 USD")

    def take(prepare):
        if prepare.amount > 10**9:
            time.sleep(1)
        return fulfill(prepare.data)

    shop, client = Client(node, "shop", take), Client(node, "amina", balance="100")
    first, second, request = plain(shop.address, "1"), plain(shop.address, "50"), 2 if CONTROL else 1
    old = Btp(client)
    old.ask(1, first)
    if first.data not in (old.read(5)[2] or b""):
        raise SetupError("the first packet was not fulfilled")
    old.ask(request, second)
    time.sleep(0.3)
    old.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    old.close()
    time.sleep(1.5)
    new, heard = Btp(client), []
    while (message := new.read(2))[0]:
        heard += [("the first's" if first.data in message[2] else "the second's")] * (message[1] == request)
    seen = f"under its id came {heard} Fulfill; the client was charged {100 - client.balance()}"
    return heard == ["the second's"], "the second packet's Fulfill on the new connection", seen


run(case)
