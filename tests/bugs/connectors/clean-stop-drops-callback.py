"""A clean stop gives a callback only 50 ms, so a connector is charged for a packet and never gets its Fulfill.

A connector sends a packet with a Callback-Url. The node gets SIGTERM, and waits for the packet, which is fulfilled. The
connector's server answers the first callback with 503. With --control the node is not stopped.
"""

import signal
import threading
import time
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from operators import HOST, need, within
from wire import CONTROL, Client, fulfill, outcome, plain, run


def case(net):
    a, b = net.line(2)
    posts, taken = [], []

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            posts.append(outcome(self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_response(503 if len(posts) == 1 else 200)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_):
            pass

    server = net.cleanup.enter_context(ThreadingHTTPServer((HOST, net.ports()), Handler))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    url = f"http://{HOST}:{server.server_port}/"
    shop = Client(b, "shop", lambda prepare: taken.append(prepare) or time.sleep(1) or fulfill(prepare.data))
    acme = Client(a, "acme", balance="50", interledger={"url": url, "token": "outgoing"})
    acme.post(plain(shop.address, "50").encode(), **{"Request-Id": str(uuid.uuid4()), "Callback-Url": url})
    need("the packet", lambda: taken)
    if not CONTROL:
        a.stop(signal.SIGTERM)
        a.start()
    within(8, lambda: posts[1:])
    return (
        posts[1:] == ["Fulfill"],
        "the Fulfill to be posted again",
        f"{len(posts)} post(s), and the connector has {acme.balance()} of 50",
    )


run(case)
