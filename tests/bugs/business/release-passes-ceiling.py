"""A release takes no account of packets on their way to the account, so its balance passes its ceiling.

A connector's account has a ceiling of 100. Its payout of 50 comes back while it has 50 and holds a packet of 50, so
that is kept for review. The operator releases it, and the connector then fulfils the packet.
With --control the release is asked for after the Fulfill.
"""

import threading
import time
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from frame import run
from operators import HOST, Network, need
from packets import fulfill, prepare, sha


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    has_packet, may_answer = threading.Event(), threading.Event()

    class Connector(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            has_packet.set()
            may_answer.wait(20)
            answer = fulfill(sha(b"x"))
            self.send_response(200)
            self.send_header("Content-Length", str(len(answer)))
            self.end_headers()
            self.wfile.write(answer)

        def log_message(self, *_: object) -> None:
            pass

    server = net.cleanup.enter_context(ThreadingHTTPServer((HOST, net.ports()), Connector))
    threading.Thread(target=server.serve_forever).start()
    net.cleanup.callback(server.shutdown)
    link = {"url": f"http://{HOST}:{server.server_port}/", "token": "connector-token-0123"}
    a.put("/v1/accounts/acme", {"method": "USD@york", "ceiling": "100", "interledger": link})
    a.insist("POST", "/v1/accounts/acme/credits", {"key": "c", "amount": "100"})

    b.stop()  # So that the payout comes back a little later.
    a.insist("POST", "/v1/accounts/acme/payouts", {"key": "out", "amount": "50", "to": b.key, "memo": "nobody"})
    packet = prepare(50 * 10**9, time.time() + 15, sha(sha(b"x")), a.get("/v1/accounts/acme")["address"], b"")
    sender = threading.Thread(target=a.request, args=("POST", "/v1/accounts/main/ilp", packet))
    sender.start()
    need("the packet", has_packet.is_set)
    b.start()
    need("a review", lambda: a.get("/v1/reviews")["reviews"], 10)
    release = f"/v1/accounts/acme/reviews/{a.get('/v1/reviews')['reviews'][0]['id']}/release"
    status = None if control else a.api("POST", release)[0]
    may_answer.set()
    sender.join()
    status = status or a.api("POST", release)[0]
    balance = a.balance("acme")
    return balance <= Decimal(100), f"the release got {status}, and the balance is {balance} under a ceiling of 100"


run(case)
