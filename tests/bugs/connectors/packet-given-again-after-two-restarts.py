"""An ILP client is given a packet again that it has taken, when the sender's and the exit node crash together.

a -> b -> c -> a STREAM receiver that keeps a total. a and c are killed as the receiver takes the payment's one packet,
and c is back 2 s before a. c's R00 is lost, since a is down. The relay b passes a's repeat on as a new bundle.
With --control only c is killed.
"""

import base64
import sys
import threading
import time
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from operators import HOST, SetupError, need, network
from packets import sha, stream_answer

totals, taken_packets, crashed = {}, [], threading.Event()


class Wallet(BaseHTTPRequestHandler):
    def do_POST(self):
        answer, taken = stream_answer(self.rfile.read(int(self.headers["Content-Length"])), "USD", totals)
        if taken:
            taken_packets.append(taken)
        if taken and not crashed.is_set():
            for node in victims:
                node.stop()
            return crashed.set()
        self.send_response(200)
        self.send_header("Content-Length", str(len(answer)))
        self.end_headers()
        self.wfile.write(answer)

    def log_message(self, *_):
        pass


try:
    with network() as net:
        a, b, c = net.line(3)
        victims = [c] if "--control" in sys.argv else [c, a]
        server = net.cleanup.enter_context(ThreadingHTTPServer((HOST, net.ports()), Wallet))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        c.put(
            "/v1/accounts/wallet",
            {"method": "USD@york", "interledger": {"url": f"http://{HOST}:{server.server_port}/"}},
        )
        time.sleep(16)  # A node treats re-sent bundles with more care for 15 s after its start.
        to = c.get("/v1/accounts/wallet")["address"] + ".bruno"
        order = {
            "key": "bill",
            "to": to,
            "shared_secret": base64.b64encode(sha(to.encode())).decode(),
            "sole_payer": True,
            "amount": "50",
            "minimum": "49",
            "mode": "auto",
        }
        a.api("POST", "/v1/accounts/main/payments?wait_s=0", order)
        need("the receiver to take the packet", crashed.is_set)
        for node in victims:
            node.start()
            time.sleep(2)
        need("the payment to end", lambda: a.get("/v1/accounts/main/payments/bill")["state"] != "pending", 40)
        paid, took = a.get("/v1/accounts/main/payments/bill"), Decimal(totals[to]).scaleb(-9).normalize()
        print(
            f"expected: one packet, and the receiver has what the payer is told; seen: {paid['state']}, sent {paid['sent']},",
            f"delivered {paid['delivered']}, and the receiver took {took:f} in {len(taken_packets)} packet(s)",
        )
        sys.exit(0 if took == Decimal(paid["delivered"]) else 1)
except SetupError as error:
    print(f"set-up failed: {error}")
    sys.exit(2)
