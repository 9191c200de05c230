"""An outside STREAM receiver is paid twice for one payment when the maker on the route is paused for 6.4 s.

Sender -> maker -> exit node -> a STREAM receiver that keeps a total and answers at once. The maker is paused (SIGSTOP)
as the receiver takes the payment's one packet. Its R00 is lost with the link that the sender has closed meanwhile. The
sender sends the bundle again on the new link, gets R02, takes that for "it never arrived", and sends the money again.
With --control the pause lasts 8 s, so the sender's own deadline passes first, and it asks the receiver.
"""

import base64
import signal
import sys
import threading
import time
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from operators import HOST, SetupError, network
from packets import sha, stream_answer

PAUSE_S = 8 if "--control" in sys.argv else 6.4
totals, paused = {}, []


class Wallet(BaseHTTPRequestHandler):
    def do_POST(self):
        answer, taken = stream_answer(self.rfile.read(int(self.headers["Content-Length"])), "EUR", totals)
        if taken and not paused:
            paused.append(True)
            way.maker.process.send_signal(signal.SIGSTOP)
            threading.Timer(PAUSE_S, way.maker.process.send_signal, [signal.SIGCONT]).start()
        self.send_response(200)
        self.send_header("Content-Length", str(len(answer)))
        self.end_headers()
        self.wfile.write(answer)

    def log_message(self, *_):
        pass


try:
    with network() as net:
        way = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}')
        server = net.cleanup.enter_context(ThreadingHTTPServer((HOST, net.ports()), Wallet))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        way.receiver.put(
            "/v1/accounts/wallet",
            {"method": "EUR@york", "interledger": {"url": f"http://{HOST}:{server.server_port}/"}},
        )
        time.sleep(16)  # A node treats re-sent bundles with more care for 15 s after its start.
        to = way.receiver.get("/v1/accounts/wallet")["address"] + ".bruno"
        outcome = way.sender.pay(
            to,
            "50",
            30,
            mode="auto",
            minimum="49",
            sole_payer=True,
            shared_secret=base64.b64encode(sha(to.encode())).decode(),
        )
        if not paused:
            raise SetupError(f"no money reached the receiver: {outcome}")
        took = Decimal(totals[to]).scaleb(-9).normalize()
        print(f"expected: the receiver has what the payer is told; seen: {outcome}, and the receiver took {took:f}")
        sys.exit(0 if took == outcome.delivered else 1)
except SetupError as error:
    print(f"set-up failed: {error}")
    sys.exit(2)
