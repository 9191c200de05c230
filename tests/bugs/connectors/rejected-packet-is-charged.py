"""An ILP client is told that its packet was rejected (T03), and is charged for it all the same.

The client posts one packet to a, for a client of b. While it is out, a's machine is shut down: a and its local mirrors
get SIGTERM. The Fulfill reaches a, which cannot commit it, and answers the client with a Reject as it exits. The next
start keeps that Fulfill. With --control only a gets SIGTERM.
"""

import signal
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from operators import HOST, SetupError, network
from packets import Reader, fulfill, prepare, sha

PREIMAGE = sha(b"one packet")


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        for process in [a.process] + ([] if "--control" in sys.argv else a.mirrors):
            process.send_signal(signal.SIGTERM)
        time.sleep(0.2)
        self.send_response(200)
        self.send_header("Content-Length", str(len(fulfill(PREIMAGE))))
        self.end_headers()
        self.wfile.write(fulfill(PREIMAGE))

    def log_message(self, *_):
        pass


try:
    with network() as net:
        a, b = net.line(2)
        server = net.cleanup.enter_context(ThreadingHTTPServer((HOST, net.ports()), Receiver))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        b.put(
            "/v1/accounts/shop", {"method": "USD@york", "interledger": {"url": f"http://{HOST}:{server.server_port}/"}}
        )
        packet, before = (
            prepare(50 * 10**9, time.time() + 15, sha(PREIMAGE), b.get("/v1/accounts/shop")["address"], b""),
            a.balance(),
        )
        try:
            status, answer = a.request("POST", "/v1/accounts/main/ilp", packet)
        except OSError:
            status = 0
        told = (
            "nothing"
            if status != 200
            else "Fulfill"
            if answer[0] == 13
            else f"Reject {Reader(answer[1:]).octets()[:3].decode()}"
        )
        a.process.wait()
        a.stop_mirrors()
        a.start()
        charged = before - a.balance()
        print(f"expected: a charge only with a Fulfill, or with no answer; seen: told {told}, charged {charged}")
        sys.exit(1 if told.startswith("Reject") and charged else 0)
except SetupError as error:
    print(f"set-up failed: {error}")
    sys.exit(2)
