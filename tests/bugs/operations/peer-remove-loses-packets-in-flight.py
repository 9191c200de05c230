"""`peer remove` drops the link at once, so the node loses for good whatever was in flight on it.

All three nodes are honest and up. Payments flow a > b > c, and the link from b to c has a round trip of 80 ms. b parts
with c as docs/guides/retiring.md says. c has fulfilled packets whose answers b no longer reads, and captures them.
With --control b runs `peer close` first.
"""

import socket
import threading
import time
import uuid
from decimal import Decimal

from operators import HOST, carries, link, listen, need, network
from pairs import run


def far(net, port):
    """A port that leads to `port`, 40 ms away."""
    server = net.cleanup.enter_context(listen(net.ports()))

    def carry(source, sink):
        try:
            while data := source.recv(1 << 16):
                time.sleep(0.04)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    def serve():
        try:
            while near := server.accept()[0]:
                other = socket.create_connection((HOST, port))
                for ends in ((near, other), (other, near)):
                    threading.Thread(target=carry, args=ends, daemon=True).start()
        except OSError:
            pass

    threading.Thread(target=serve, daemon=True).start()
    return server.getsockname()[1]


def main(control):
    with network() as net:
        hub = net.hub("york", "USD:2")
        a, b, c = (net.node(name, hub, "100000 USD") for name in "abc")
        hub.must("ledger", "deposit", b.invite, "5000", "USD")
        link(a, b, "10000 USD")
        lanes = {"USD@york": {"hold": "10000", "cap": "5000", "largest_packet": "1000"}}
        for one, other in ((b, c), (c, b)):
            one.put(
                f"/v1/peers/{other.name}",
                {"key": other.key, "address": f"{HOST}:{far(net, other.port)}", "lanes": lanes},
            )
        need("a route", lambda: carries(b, c) and a.quote(c.address, "1"))
        order = lambda: {"key": uuid.uuid4().hex, "to": c.address, "amount": "20", "timeout_s": 5}
        until = time.monotonic() + 3
        net.repeat(
            0.02, lambda: time.monotonic() < until and a.api("POST", "/v1/accounts/main/payments?wait_s=0", order())
        )
        time.sleep(2)
        if control:
            b.must("peer", "close", "c", "USD")
        print(b.must("peer", "remove", "c").out.strip())
        time.sleep(5)
        loss = sum(Decimal(lane["loss"]) for peer in b.get("/v1/peers") for lane in peer["lanes"])
        print(
            f"a's customer paid {100000 - a.balance()}, and c's got {c.balance() - 100000}; a has {a.get('/v1/status')['pending_payments']} payments pending"
        )
        print(
            f"expected no loss at b, and equity of 5000 or more; saw a loss of {loss} USD, and equity of {b.get('/v1/books')[0]['equity']}"
        )
        return loss > 0


run(main)
