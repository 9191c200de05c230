"""`withdraw` and `payout` fail when the node is busy for a moment, as it is after each movement at its hub.

A relay in front of the API gives that answer twice for each, and then for good. --control lets the first two through.
"""

import json
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from operators import HOST, network

BUSY = json.dumps({"error": {"code": "busy", "message": "it has yet to catch up with the hub"}}).encode()
keys: list[str] = []
refusals = 0 if "--control" in sys.argv else 2


class Relay(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.answer(*node.request("GET", self.path, None))

    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        keys.append(body["key"])
        if keys.count(body["key"]) <= refusals:
            self.answer(429, BUSY)
        else:
            status, answer = node.insist("POST", self.path, body)
            self.answer(status, json.dumps(answer).encode())

    def answer(self, status: int, body: bytes) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, format: str, *args: object) -> None:
        pass


with network() as net:
    hub = net.hub("york", "USD:2")
    node = net.maker("alice", hub, "100 USD")
    bob = net.node("bob", hub, "1 USD")
    relay = ThreadingHTTPServer((HOST, net.ports()), Relay)
    threading.Thread(target=relay.serve_forever, daemon=True).start()
    options = ["10", "USD", "--api", f"http://{HOST}:{relay.server_port}", "--token", "the-relay-has-the-token"]
    codes = [net.run(*command, *options).code for command in (["withdraw"], ["payout", bob.key])]
    refusals = sys.maxsize
    codes.append(net.run("withdraw", *options).code)
    [(_, balance)] = hub.must("ledger", "balances", node.invite, "--json").json()
    seen = (codes, len(set(keys)), balance["withdrawn"], node.balance())
    print(f"expected the exit codes [0, 0, 4], 3 keys, 10.00 withdrawn and 90 left; saw {seen}")
    sys.exit(0 if seen == ([0, 0, 4], 3, "10.00", 90) else 1)
