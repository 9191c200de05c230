"""Behind real nginx, a BTP client whose connection is reset is charged for a packet and never gets its Fulfill."""

import select
import socket
import struct
import time

import nginx
from operators import Network, need
from wire import Btp, Client, fulfill, outcome, plain, run


def case(net: Network) -> tuple[bool, str, str]:
    node = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    shop = Client(node, "shop", lambda prepare: fulfill(prepare.data))
    sender, port = Client(node, "sender", balance="50"), nginx.bare(node, nginx.UPGRADE)
    old = Btp(sender, port)
    old.ask(7, plain(shop.address, "50", seconds=30))
    need("the answer to be on its way", lambda: select.select([old.socket], [], [], 0)[0])
    old.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    old.close()
    time.sleep(0.5)
    heard = outcome(Btp(sender, port).read(5)[2])
    return heard == "Fulfill", "the Fulfill on the new connection", heard


run(case)
